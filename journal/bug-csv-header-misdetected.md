# Valid CSV files were refused with a wrong cause

- **Found by:** independent tester (a model), operations.
- **Symptom:** A header cell with a line break gave "kind is empty". A title that lists the columns,
  above a table with semicolons, gave a missing column.
- **Cause:** Each candidate header was one physical line, and an earlier header counted under any
  delimiter.
- **Fix:** A candidate is a whole CSV record. One with another delimiter counts only if some other row
  above the table has that delimiter too.
- **Test:** `test_header_cell_may_have_a_line_break` and
  `test_title_that_lists_the_columns_is_no_header` in `tests/scenario/test_misread_input.py`.
