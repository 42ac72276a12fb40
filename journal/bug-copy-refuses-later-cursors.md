# After a copy, `--after` alone is refused for every later cursor (fixed for `chmod`)

**Fixed** by [cursors that no disk reuses](inbox-identity.md#cursors-that-no-disk-reuses), which replaced the side files below.

**Found by:** an independent tester (a model), of the fixes.

**Symptom:** After a copy of the data directory, or a recursive `chmod` or `chown`, `inbox --after N`
exited with 2 for every entry that arrived later, even after a read from 0 (3 of 3). 7be78c5 accepts
those cursors. The error names the workaround, `--after-received-at`.

**Cause:** The node took any new change time of its marker file for a restore.

**Fix:** The watermark also has the marker's inode number, birth time and modification time. `chmod`
and `chown` keep all three, and no copy keeps the birth time. Where Linux's `statx` gives no birth time, and
until the first boot after the upgrade from beee6b0, the change time still decides.

**Impossible for a real copy:** Copy A to B, and start B. Alternatively, run A first, show a script cursor
N, and then start B. B has the same files in both cases, and gets the same `--after N`. The first case
needs it accepted. In the second, that skips entries, and nothing in B bounds N. A read from 0 does
not decide it, because it may come from another script. Cursors that jump after a copy would, but clients rely on
consecutive ones. The refusal is the safe answer.

**Tests:** `test_recursive_change_of_permissions_is_no_restore` and
`test_restore_with_a_hard_link_to_the_marker_is_detected` in tests/live/test_copy_marker.py.
`test_cursor_alone_is_accepted_for_an_entry_from_after_a_copy` in tests/live/test_write_outcomes.py is
an expected failure.
