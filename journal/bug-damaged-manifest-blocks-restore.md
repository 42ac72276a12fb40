# A damaged `mesh.json` could not be restored

- **Found by:** a model tester. `up` and a `restore` in place both exited with "cannot read mesh.json". A restore to
  a new directory loses the later cells and revocations. After deleting the file, a restore took any mesh's backup, and
  left the databases of later added radios at addresses that it would give out again.
- **Cause:** the restore took the mesh's id and the added radios from that file alone.
- **Fix:** if the file is damaged or missing, it takes them from the nodes' `identity.json`.
- **Limit:** a damaged file still blocks the restore if no database names its mesh, or if it parses with another `mesh_id`.
  Deleting it then helps.
- **Tests:** `test_restore_replaces_a_lost_manifest_and_retires_the_later_radio`,
  `test_unreadable_manifest_admits_no_foreign_backup`.

**Cost.** None is known; it was not measured.
