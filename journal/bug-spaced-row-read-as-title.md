# A row with spaces as delimiters was skipped as a title

**Found by:** an independent tester (a model), as a lead.

**Symptom:** `600 quiet` between two tables was skipped with a warning. Above the header, `ben
handheld 39.37 -121.02` was skipped, as was a delimited row in one workbook cell. `600;quiet`
between two CSV tables was already refused.

**Cause:** The test for data in a one-cell row never split at spaces, and did not run above the
header.

**Fix:** Between tables, a row is no title if its words resemble a data row or include two
coordinates. Above the header, a single cell is split at each delimiter, and at spaces only if it
has two coordinates: `600 quiet` there has the form of the title `2026 exercise`, and is still
skipped.

**Cost:** Between two event tables, a title that starts with a number is refused.

**Test:** `test_space_separated_row_is_no_title` and
`test_row_in_one_cell_above_the_header_is_refused` in tests/scenario/test_misread_input.py.
