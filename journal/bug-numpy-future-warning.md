# Every run printed a NumPy `FutureWarning`

**Found by:** independent tester (a model), on Python 3.12 and later

**Symptom:** NumPy 2.6 warned of `np.append` with a Python integer and an `int16` column, in
analysis/truth/views.py.

**Cause:** The code relied on the result being `int64`, which a later NumPy will not give.

**Fix:** The call states its dtype.

**Test:** `test_check_raises_no_future_warning` in tests/analysis/test_report_figures.py. It can
fail only with NumPy 2.6 or later, which needs Python 3.12.
