# A second header dropped every row above it

**Found by:** independent tester (a model), files and planning. Another, on the operator's tools,
found the sorted header

**Symptom:** A sheet with 30 radios, and 2 repeaters under a second header with one more column,
imported as 2 nodes, without a warning.

**Cause:** `select_table` took the row with the most known columns as the header, and all rows above
it as titles. A header that had been sorted into the middle of its rows lost data in the same way.

**Fix:** The table starts at the sheet's first header, and each later header applies to the rows
below it. A row above the first header that has a value for each required column is refused.

**Options and cost:** Refusing the second header was simpler, but the file is not ambiguous. A
header needs three known columns, because `sender,receiver,yes` is a valid row of links.csv.

**Test:** `test_each_header_applies_to_the_rows_below_it` and
`test_data_above_the_header_is_refused` in tests/scenario/test_misread_input.py.
