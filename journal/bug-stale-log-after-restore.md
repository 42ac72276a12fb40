# A backup copied over a killed node was overridden by that node's log

**Found by:** an independent tester (a model), backups.

**Symptom:** The restore was void or partial, in silence, in 4 of 8 tries.

**Cause:** A clean stop deletes the log, so the backup had none, and the killed node's log stayed.
SQLite applies a log to whichever database is beside it.

**Fix:** A clean stop leaves an empty log, which replaces the stale one. For a backup without it, a
partial result is set aside, and a void one, which loses nothing, is logged. The documented
procedure replaces the directory.

**Options and cost:** Each commit also rewrites the header page. Otherwise a stale log over a file
of format 2 would be migrated without the check of format 3.

**Test:** `tests/storage/test_damaged_copies.py`,
`test_backup_of_a_stopped_node_can_be_copied_over_a_killed_node` and
`test_backup_under_a_stale_log_is_set_aside_or_reported`; `tests/live/test_backup.py`.
