# On a replacement machine, `inbox --after` skipped entries

The side files and their tests below were since replaced by [cursors that no disk reuses](inbox-identity.md#cursors-that-no-disk-reuses).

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

**At an upgrade:** A third tester, of operations, gave the share to a new machine at the first launch after an upgrade
from `beee6b0`, which recorded no runs. A missing list counted as "no host yet". A new mesh now starts with an empty
list, and without a list a host with a new directory counts as a replacement. So does the first host ever of an earlier
release's share, which costs it the cursor alone.

**A backup from before the first host** has the empty list, as a tester of that fix showed. A copy of it that kept its file times now
counts as no list: `test_copied_empty_list_of_runs_does_not_prove_that_a_host_is_the_first`.

**Options:** Refusing for any database with an unknown `inbox_id` would miss empty databases, and would
also refuse after the second restore of one backup, where the watermark is exact. Comparing host names and
paths would refuse after a rename.

**Cost:** Such a machine needs `--after-received-at` for good. Each run of `host` writes one synced file on
both machines. A change to a machine that had the share before is detected only if the launcher has recorded the last one.

**Tests:** each with `change_of_host` in its name in tests/live/test_reconnection.py, and
`test_backup_that_boots_first_on_a_replacement_machine_changes_its_inbox_id` in tests/live/test_copy_marker.py.
