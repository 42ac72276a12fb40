# A restore of the first backup after an upgrade kept `inbox_id`

The side files and their tests below were since replaced by [cursors that no disk reuses](inbox-identity.md#cursors-that-no-disk-reuses).

**Found by:** an independent tester (a model), clients.

**Symptom:** After an upgrade from 5bce3e4, a backup, one more entry and a restore, `inbox --after 2`
printed nothing and exited with 0, although a new entry had that cursor. `inbox_id` was unchanged too.

**Cause:** The copy marker was created only when the watermark changed, which an upgrade alone does not do.

**Fix:** A watermark without a marker is rewritten at boot. That costs four syncs, once.

**Test:** `test_restore_of_the_first_backup_after_an_upgrade_changes_the_inbox_id` in
tests/live/test_copy_marker.py.
