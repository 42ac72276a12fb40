# Some number formats lost their unit or hemisphere

**Found by:** an independent tester (a model), operations.

**Symptom:** 30 in `0 [$ft]` was read as 30 m, and 121.02 in `"W "0.00` as east.

**Cause:** Only quoted or escaped text directly after the last digit was read.

**Fix:** The format is split into tokens, and the text before and after the digits is kept, as in a
CSV export. A result that is no valid value, such as `ft 30`, is refused.

**Wrong guess:** That the first section of a format is that of positive numbers. A second tester got
39.37 south from `[<0]"S "0.00;"N "0.00`. The conditions now select the section.

**Test:** `test_workbook_number_uses_its_own_format_section`,
`test_workbook_number_format_gives_the_unit` and
`test_workbook_text_before_the_digits_is_read` in `tests/scenario/test_misread_input.py`.
