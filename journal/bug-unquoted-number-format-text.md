# Number formats lost their padding, unit or sign

**Found by:** an independent tester (a model), as a lead.

**Symptom:** With `000`, radio 007 was named 7. With `0′`, 30 ft became 30 m. With `-0.0000`, a
western longitude became eastern.

**Cause:** Only a space and an apostrophe counted as unquoted text, and padding applied only after a
prefix.

**Fix:** A minus sign and every non-ASCII character count as text. Every format without decimal
places pads.

**Cost:** A unit that does not suit its column is refused. Other tables must name such a radio
`007`.

**Test:** `test_workbook_padding_and_unquoted_literals_are_read` in
tests/scenario/test_misread_input.py.
