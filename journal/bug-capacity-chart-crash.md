# `capacity` crashed when no size had a sample

**Found by:** independent tester (a model), operator's tools

**Symptom:** With `--duration 300`, all simulations ran, and then a traceback replaced the table and
the chart.

**Cause:** A panel whose values are all NaN keeps x limits around 0, which a logarithmic scale
refuses.

**Fix:** The limits come from the sizes. The table says `no samples` instead of `no`.

**Test:** `test_size_without_samples_has_a_row_and_a_chart` in
tests/planning/test_delivery_capacity.py.
