# A row with spaces as delimiters was skipped as a title (open in part)

**Found by:** an independent tester (a model), as a lead.

**Symptom:** `600 quiet` between two tables was skipped with a warning. Above the header, `ben
handheld 39.37 -121.02` was skipped, as was a delimited row in one workbook cell. `600;quiet`
between two CSV tables was already refused.

**Cause:** The test for data in a one-cell row never split at spaces, and did not run above the
header.

**Fix:** Between tables, a row is no title if its words resemble a data row with a kind or an action.
Above the header, a single cell is split at each delimiter, and at spaces only if it has a kind and
two coordinates.

**Open:** Links, messages, tracks and nodes without a kind have no such word, and a looser check
[refused valid titles](bug-valid-tables-refused.md). Between tables they are skipped with a warning.
`600 quiet` above the header is skipped too.

**Cost:** A title with exactly the form of a row is refused: `2026 crash drill` between two event
tables, or `Fire base 39.37 -121.02`.

**Tests:** `test_space_separated_row_is_no_title` and
`test_row_in_one_cell_above_the_header_is_refused` in tests/scenario/test_misread_input.py.
`test_space_separated_event_above_the_header_is_refused` and
`test_space_separated_message_between_tables_is_refused` are expected failures.
