# Two ditto marks dropped a CSV row

**Found by:** an independent tester (a model), as a lead.

**Symptom:** A roster with `"` in the notes of two rows loaded without the second radio, and without
a warning.

**Cause:** The two marks are valid CSV quoting around one value that contains the second row.

**Fix:** A record is refused if two or more of its lines each resemble a data row. So is a short row
with a value that is only the delimiter, which two marks in one row produce. Other line breaks in
values are read as before.

**Cost:** A quoted note that really contains a data row is refused.

**Test:** `test_ditto_marks_that_merge_fields_are_refused` in tests/scenario/test_misread_input.py.
