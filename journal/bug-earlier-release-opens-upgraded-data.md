# 0.4.0 opened the data of 0.5.0

- **Found by:** a model tester.
- **Cause:** 0.5.0 added fields and records, and kept the record format at 7.
- **Fix:** the format is 8, which both refuse. The directories that 0.5.0 itself writes cannot be changed.
- **Test:** `test_upgraded_records_have_a_format_that_earlier_releases_refuse`.
