# Workbook cells were misread in silence

**Found by:** independent tester (a model), files and planning

**Symptom:** `#N/A` under `Channels` became the channel `#n/a`, so the radio left `#all` and the run
reported 100% delivered. Dates and formulas without a stored result became names, `30` formatted as
`0 "ft"` was read as 30 m, a hidden sheet won over the visible one, and a column without a header
was dropped without a warning.

**Cause:** Every cell became its value's text, whatever its type, number format or sheet state.

**Fix:** Errors, dates and formulas without a result keep their type, and are refused in a text
column that is read. A unit in the number format is appended, as a CSV export does. Hidden sheets
and columns without a header get a warning. In CSV, `channels` refuses the upper-case spellings of
errors.

**Options and cost:** Refusing `#N/A` in every CSV cell would refuse a message with that text.
Stored scenarios hold channels in lower case, so one that already has `#n/a` still opens.

**Test:** The workbook tests in tests/scenario/test_misread_input.py.
