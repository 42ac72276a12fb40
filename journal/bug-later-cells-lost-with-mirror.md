# Backups and restores lost a node's later cells

A restored node gets its later cells from the cell mirror. A model tester found two ways to lose an acknowledged status or SOS:

| Symptom | Cause | Fix |
|---|---|---|
| A backup of a restored mesh that had not booted yet gave the first backup's status, and no SOS. | Until that boot, the later cells are only in the mirror, which backups omitted. | A backup includes the mirror of such a node. A restore merges it with the directory's, by the rule of a boot. |
| A restore discarded later cells if the mirror was damaged. A full disk deletes it too. | The restore moved the intact database away unread. | It first rebuilds the mirror from that database, if that is the node's own. |

- **Not chosen:** applying the mirror to the backup's copy of the database. That copy may have an earlier record
  format, whose conversion needs the node's keys, and a host's directory has none.
- **Limit:** a database that 0.3.0 or earlier wrote last gives no mirror. Those releases have no `backup`.
- **Tests:** `test_backup_of_a_restored_mesh_has_the_later_own_cells`,
  `test_restore_keeps_the_later_own_cells_without_a_valid_mirror`.

**Cost.** None is known; it was not measured.
