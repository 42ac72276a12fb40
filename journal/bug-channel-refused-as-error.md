# A channel such as `#NV` or `#SOS!` was refused

**Found by:** an independent tester (a model), files and planning.

**Symptom:** A scenario that the last release ran exited with "is a spreadsheet error".

**Cause:** The [check for error values](bug-workbook-cells-misread.md) refused any upper-case text
of their shape, even in a workbook cell whose type is text.

**Fix:** Only `#N/A`, its variants and the other English error values are refused by their spelling.
Other text of that shape is a channel. CSV has no cell types, so there it gets a warning.

**Options and cost:** `#NV` is also German for `#N/A`, and no rule can tell the two apart in CSV.

**Test:** `test_upper_case_channel_that_resembles_an_error_is_read` and
`test_possible_spreadsheet_error_in_csv_gets_a_warning` in `tests/scenario/test_misread_input.py`.
