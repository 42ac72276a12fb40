# An acknowledged status was not shown if its epoch equalled that of a lost session

**Found by** an independent tester (a model), review of the cell fixes: 4 of 6 restores, 2 of 8 wipes. 7be78c5 has it too.

**Symptom.** A radio is restored, or wiped in its first session. It sets "MAYDAY", gets the acknowledgement and dies. Every node
keeps "all clear".

**Cause.** If the new session has the lost one's epoch and the higher id, a relay holds and echoes it, which confirms it to the
owner. But `Replica._may_show` refused a second session of the shown epoch, whose sequence may be the lower. The owner died before
it had uploaded the status under a higher epoch.

**Fix.** The reader refuses only a lower sequence, which would make the version go back (tests/protocol/test_tied_sessions.py). It
lists such a status as [unverified](bug-last-status-not-shown.md).

**Rejected:** sending the `LostSession` ahead of the echo. An owner that misses that frame takes the next echo of its row as the
confirmation.

**Test.** `test_status_under_the_epoch_of_a_lost_session_is_shown_or_unverified` in tests/protocol/test_last_status.py.
