# A restore lost the cells that were written after a wipe

- **Found by:** a model tester.
- **Symptom:** Backup, lost database, "need help" and an emergency, `cellmesh restore`: every node showed the backup's "all fine".
- **Cause:** The cell mirror was ignored if it was of another database, which guards against an outdated mirror. It could not tell which of the two was later.
- **Fix:** The mirror of a new database names the databases that it has replaced. A backup of one of those takes the mirror's writes, whatever their stamps. The mirror also holds the log of calls.
- **Limit:** A mirror that was deleted with its database, or written by 0.5.0, names no earlier one.
- **Tests:** `test_backup_of_a_deleted_database_gets_the_writes_of_its_replacement`, `test_restored_node_knows_that_the_call_of_its_backup_has_ended`.
