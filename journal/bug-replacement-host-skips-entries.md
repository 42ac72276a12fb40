# On a replacement machine, `inbox --after` skipped entries

**Found by:** an independent tester (a model), clients.

**Symptom:** Another machine took a share, with a node's backup. `inbox --after 2` exited with 0 and
printed nothing, although a new message had that cursor.

**Cause:** The [watermark](bug-cursor-alone-skips-entries.md) stayed on the lost machine, and a new
directory looked like the share's first one.

**Fix:** The launcher and each host store the ids of the share's runs of `cellmesh host`. A host that does
not know the launcher's latest one sets `restored_cursor` to 0 for its nodes, so the commands refuse a
cursor alone. A database without a watermark there gets a new `inbox_id`.

**Wrong guess:** That only a new directory needs this. A second tester showed the same loss when the
share returned to its first machine, and an unchanged `inbox_id` if the backup preceded the first boot.

**Options:** Refusing for any database with an unknown `inbox_id` would miss empty databases, and would
also refuse after the second restore of one backup, where the watermark is exact. Comparing host names and
paths would refuse after a rename.

**Cost:** Such a machine needs `--after-received-at` for good. Each run of `host` writes one synced file on
both machines. A change of host is detected only if the launcher has recorded the earlier one.

**Tests:** `test_cursor_alone_is_refused_only_after_a_change_of_host` in tests/live/test_reconnection.py, and
`test_backup_that_boots_first_on_a_replacement_machine_changes_its_inbox_id` in tests/live/test_copy_marker.py.
