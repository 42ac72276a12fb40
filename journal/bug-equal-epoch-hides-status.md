# An acknowledged status is not shown if its epoch equals that of a lost session (open)

**Found by** an independent tester (a model), review of the cell fixes: 4 of 6 restores, 2 of 8 wipes. 7be78c5 has it too.

**Symptom.** A radio is restored, or wiped in its first session. It sets "MAYDAY", gets the acknowledgement and dies. Every node
keeps "all clear".

**Cause.** If the new session has the lost one's epoch and the higher id, a relay holds and echoes it, which confirms it to the
owner. But `Replica._may_show` refuses a second session of the shown epoch, whose sequence may be the lower. The owner dies before
it has uploaded the status under a higher epoch.

**Proposed fix**, not tried, since it changes what nodes send. A relay that holds a `LostSession` of that epoch sends it ahead of any
echo of the owner's session or row, in the same frame. The owner then raises its epoch first, and the write stays `pending`. Showing
the write as it is would make a cell's version go back (tests/protocol/test_tied_sessions.py).

**Test.** `test_status_under_the_epoch_of_a_lost_session_is_shown_if_acknowledged` in tests/protocol/test_last_status.py, an
expected failure. It hands the echo to the owner directly, so it must follow such a change to the echo.
