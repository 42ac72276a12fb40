# A restore lost the cells that were written after a wipe

- **Found by:** a model tester.
- **Symptom:** Backup, lost database, "need help" and an emergency, `cellmesh restore`: every node showed the backup's "all fine".
- **Cause:** The cell mirror was ignored if it was of another database, which guards against an outdated mirror. It could not tell which of the two was later.
- **Fix:** The mirror of a new database names the databases that it has replaced. A backup of one of those takes the mirror's writes, whatever their stamps. The mirror also holds the log of calls.
- **A replaced disk:** Its mirror names no earlier database, and a second model tester showed that a restore then erased its call. After `cellmesh restore`, such a mirror's write wins
  if its wall time is later, or else its stamp, and the call that loses enters the log. A directory that is copied back by hand still ignores that mirror, which may be outdated.
- **Tests:** `test_restore_keeps_the_writes_and_the_calls_of_a_replaced_disk`, `test_backup_of_a_deleted_database_gets_the_writes_of_its_replacement`, `test_restored_node_knows_that_the_call_of_its_backup_has_ended`.
