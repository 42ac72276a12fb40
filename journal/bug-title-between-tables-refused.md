# A title between two tables was refused

**Found by:** an independent tester (a model), operations.

**Symptom:** The row "Repeaters" above a second header gave "kind is empty".

**Cause:** Only rows above the first header could be titles.

**Fix:** Rows with one cell, between a blank row and a later header, are skipped with a warning.

**Options and cost:** Without the blank row, a title cannot be told from a node that has only a
name, so it is still refused.

**Test:** `test_title_between_two_tables_is_skipped_with_a_warning` and
`test_incomplete_row_is_no_title` in `tests/scenario/test_misread_input.py`.

**A bug of the first fix**, found by an independent tester (a model): rows pasted with another delimiter have one
cell too, and were skipped as a title. A cell with two equal delimiters is no title.
That in turn refused "Engines, tenders, dozers", as another tester found. A comma before a space now counts only
if the parts have enough numbers for a row: `test_title_between_tables_may_have_commas`.
