# Events under the header `time_s,action` were dropped

**Found by:** an independent tester (a model), operations.

**Symptom:** Above a table with three columns, they were skipped in silence, or refused.

**Cause:** A header needed three known columns, although events require two. The rows above a
header were examined only in that header's column order.

**Fix:** The required columns make a header if one of them is numeric, which no data row can imitate.
Any other skipped row with enough values and numbers gets a warning.

**Test:** `test_event_table_with_two_columns_is_read_beside_another` and
`test_possible_data_above_the_header_gets_a_warning` in `tests/scenario/test_misread_input.py`.
