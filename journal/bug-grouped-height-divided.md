# A height of "10,500" ft was read as 10.5 ft

**Found by:** independent tester (a model), files and planning

**Symptom:** The higher of two sites became 3.2 m, in a file whose other numbers had decimal points.

**Cause:** `Row.parse_number` discarded the readings outside the column's range before it consulted
the file's decimal mark.

**Fix:** The file's decimal mark decides first, and the range is checked afterwards. Angles and
decibels have no digit grouping, so a latitude of `39.375` now also establishes the mark.

**Options and cost:** A height such as `1,050` in a file that shows no decimal mark is now refused
as ambiguous.

**Test:** `test_grouped_height_is_not_read_as_a_fraction` in tests/scenario/test_misread_input.py.
