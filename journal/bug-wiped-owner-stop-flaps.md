# A radio that stopped soon after a wipe was gone, alive, and gone again

**Found by** an independent tester (a model) of [an earlier fix](bug-wiped-owner-shutdown-ignored.md), which caused it.

**Cause.** The owner raises its epoch during the shutdown. Readers had acted on its first notice by then, and the new
session brought it back until the second notice.

**Fix.** If a notice shows a lost disk, by a lower or an equal epoch, the reader waits up to 80 s for the second one.
That deadline also holds if rounding leaves the new session's order unproven.

**Rejected.** Staying gone through the new session would hide a status that was set between the wipe and the stop.

**Cost.** If the owner stops before it raises its epoch, the report takes 80 s.

**Test.** `test_owners_that_stop_soon_after_a_wipe_are_gone_once` in tests/protocol/test_last_status.py.
