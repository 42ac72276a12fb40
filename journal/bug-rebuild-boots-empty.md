# A node booted empty although its recovery log was intact

**Found by:** an independent tester (a model), who tried the [recovery log](bug-running-copy-inconsistent.md).

**Symptom:** With only `recovery-log` left, or after a kill during the rebuild, the node booted empty
and logged nothing. In the first case it also overwrote the log.

**Cause:** A directory without the other files counted as new. The rebuild took two renames, and
between them no directory existed; a scenario's `restore` had the same gap. By reading, a compaction
verified each row but not their sum, so it could copy a database that had lost a row.

**Fix:** The log marks a directory as used. A complete replacement is first renamed to
`ADDRESS.staged`, and the next operation installs that if `ADDRESS` is missing, or else deletes it.
A compaction verifies the sum.

**Options:** An atomic exchange of two directories exists only on some systems.

**Test:** The last three tests in `tests/storage/test_recovery_log.py`.
