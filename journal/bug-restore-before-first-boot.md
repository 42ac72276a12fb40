# `inbox --after` skipped entries if the backup preceded the node's first boot

The side files and their tests below were since replaced by [cursors that no disk reuses](inbox-identity.md#cursors-that-no-disk-reuses).

- **Found by:** independent tester (a model), clients.
- **Symptom:** A mesh was copied before one radio's first `start`, and restored later. `inbox --after 2` exited with 0, and
  omitted that radio's first two new messages.
- **Cause:** A node [detects a copy](bug-cursor-alone-skips-entries.md) from its own files, and this one had none.
- **Fix:** A node without a watermark and a database judges by `mesh.json`, which was born after its last modification if it is a copy.
- **Rejected, not tried:** A marker for every node at the mesh's creation, which takes four syncs for each; and the other nodes'
  markers, which they replace while this one boots.
- **Open:** A copy with new modification times, as by `cp -r`, which the documented procedure does not make.
- **Test:** `test_copy_from_before_the_first_boot_is_detected` in `tests/live/test_copy_marker.py`.
