# A rebuild failed within 4 bytes of the longest path

**Found by:** an independent tester (a model), storage.

**Symptom:** A damaged database at such a path was not rebuilt from `recovery-log`, and the boot was
refused.

**Cause:** The suffix of `ADDRESS.tmp` took the database's path beyond SQLite's limit.

**Fix:** The database is built under a shorter name, checkpointed, and renamed.

**Options and cost:** A lower limit would refuse data directories that work today.

**Test:** `test_database_with_the_longest_path_is_rebuilt` in `tests/storage/test_recovery_log.py`.
