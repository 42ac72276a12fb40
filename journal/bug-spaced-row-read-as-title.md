# A row with spaces as delimiters was skipped as a title

**Found by:** an independent tester (a model), as a lead.

**Symptom:** `600 quiet` or `9 anna #all stop` between two tables was skipped with a warning, and above
the header without one. So was `ben handheld 39.37 -121.02`, and a delimited row in one workbook cell.

**Cause:** The test for data in a one-cell row never split at spaces, and did not run above the
header.

**Fix:** In a file of events, messages, links or tracks, a title is refused if its words fit the
header's columns in order: a number for a numeric column, an action for `action`, and a name from the
node list for a node. Between event tables, a time and an action suffice. In a node list, a title is refused if it has a kind and two coordinates.
A single cell above the header is also split at each delimiter.

**Wrong guess:** That any word may stand for a name. That [refused valid
titles](bug-valid-tables-refused.md).

**Impossible:** The node list has no other list to check names against. `Fire station 39.37 -121.02` is
both a plausible title and a node, so it is skipped with a warning. Above the header, a line that would
be an invalid row, such as one with a misspelt name, has the form of the title `2026 crash drill`, and is skipped.

**Cost:** A title with exactly the form of a row is refused: `2026 crash drill` between two event
tables, `2026 quiet`, or `Fire base 39.37 -121.02`.

**Tests:** Those with `space_separated` in their names,
`test_row_in_one_cell_above_the_header_is_refused` and
`test_title_with_node_names_above_the_header_is_skipped`, in tests/scenario/test_misread_input.py.
