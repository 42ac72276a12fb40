# A restored database was not synced

**Found by:** an independent reviewer (a model), with `strace`.

**Symptom:** After a scenario's `restore`, a power loss could lose the database file, and with it
writes that were confirmed later.

**Cause:** Neither the copy nor `nodes/` was synced, and a commit syncs only the log. An operator's
`cp` has the same effect. `restore` also removed the database before it had copied the snapshot.

**Fix:** Snapshots and restores build a synced directory and rename it into place. Every boot syncs
the files and both directories before it opens them.

**Test:** `tests/storage/test_damaged_copies.py`,
`test_restored_files_and_their_directory_entries_are_synced` and
`test_failed_restore_keeps_the_database`.
