# Valid titles, quoted values and number formats were refused

**Found by:** an independent tester (a model), of the fixes.

**Symptom:** Tables that 7be78c5 reads were refused: with the title "Measured August 2026", a message
whose second line is "12, 14, 31, 32", or the number format `0.00;0.00-`. No release has this bug.

**Cause:** The checks for [space-separated rows](bug-spaced-row-read-as-title.md) and
[ditto marks](bug-ditto-marks-drop-rows.md) accepted any word as a name, a kind or an action. Every
dash and non-ASCII character of a number format became a part of the value.

**Fix:** A space-separated row needs a kind or an action. Unless a quoted value starts with a
delimiter or a line break, its lines count as rows only if they have the header's field count, and
are neither prose nor a list of numbers. A trailing minus sign, a dash for zero and substitutes for
the degree sign are ignored.

**Cost:** A space-separated row without a kind or an action is skipped again, as in the releases.

**Tests:** `test_title_with_numbers_is_skipped`, `test_message_with_a_list_on_its_second_line_is_read`,
`test_event_note_with_a_year_on_its_second_line_is_read` and
`test_workbook_padding_and_unquoted_literals_are_read` in tests/scenario/test_misread_input.py.
