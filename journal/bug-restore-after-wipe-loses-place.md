# A restore after a wipe lost the backup's place

- **Found by:** a model tester.
- **Symptom:** A wiped radio published places out of range, and was then restored from an earlier backup. Each old place whose cell a new one had taken was lost at every node.
- **Cause:** The restore keeps the later own cells of the replaced disk. The first boot then treated all places as the backup's, and forgot that their disk had never seen the old ones.
- **Fix:** A restore no longer changes what a place's record knows. The [sent stamps](bug-wiped-owner-replaces-place.md#after-a-rollback) already tell the lost disk's versions apart, as after an unnoticed rollback.
  The reset had also let a heard deletion stop a move, so that rule now applies to any version that this disk has not sent.
- **Option, not built:** The tester's trial kept the reset, except for the cells that the restore had recovered. It needs another record, and resets again at each boot until the mesh clock is set.
- **Cost:** After more than 32 edits of one place before a restored radio has caught up, a deleted place can return, as after an unnoticed rollback. 3,000 random histories with restores have the same results as before.
- **Tests:** in tests/protocol/test_displaced_places.py, `test_restore_that_keeps_the_place_of_a_wiped_disk_loses_no_unseen_one` and `test_restored_owner_moves_no_place_whose_deletion_it_has_heard`.
