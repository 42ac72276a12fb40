# Merged whole columns exhausted memory

**Found by:** independent tester (a model), files and planning

**Symptom:** A 5 kB workbook with the range `F1:Z1048576` merged ended in `MemoryError`.

**Cause:** openpyxl creates an object for each cell of a merged or hyperlinked range, and the cell
limit was checked afterwards.

**Fix:** The ranges are counted in the sheets' XML before the workbook is loaded.

**Test:** `test_huge_range_is_refused_before_the_workbook_is_loaded` in
tests/scenario/test_misread_input.py.
