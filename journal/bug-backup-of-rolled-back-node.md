# A backup of a rolled-back node lacked its later cells

- **Found by:** a model tester, who copied an earlier `nodes/ADDRESS` into a stopped mesh, backed that up, and restored
  it elsewhere. The node showed "all fine" instead of its acknowledged "trapped". With one boot before the backup, it was right.
- **Cause:** [the earlier fix](bug-later-cells-lost-with-mirror.md) included the cell mirror only after `cellmesh restore`.
- **Fix:** a backup also includes the mirror of a stopped node if its next boot would take a write from it.
- **Not chosen:** including every mirror. An unreadable one would then stop the backup of an intact database.
- **Test:** `test_backup_of_a_node_that_a_copy_rolled_back_has_the_later_own_cells`.

**Cost.** None is known; it was not measured.
