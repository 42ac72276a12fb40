# A gap notice for a message that a silent holder still has (open)

**Found by** the fault search (seeds 500349, 500529, 1001257, 1130832 and 1132077).

**Symptom.** The sender is dead or wiped, and every frame of the only holder is lost for the whole timeout. The reader
gets a gap notice and the later messages. Once the holder is heard, the message follows, marked late.

**Cause.** A reader does not know who holds a message. Its inputs equal those of a run in which every holder is dead.

**Narrowed.** The wait is now longer for a silent sender, and starts again when any node restarts; see
[bug-gap-notice-for-running-sender.md](bug-gap-notice-for-running-sender.md).

**Rejected.** Waiting until every silent node is gone. Whenever any radio had just died, a message behind a lost one
would be withheld for 15 minutes; two tests in tests/soak/test_regressions.py require it within 480 s and 120 s. A
holder that is silent for 16 minutes would still give the same notice.

**Test.** `test_no_gap_notice_while_the_only_holder_is_behind_a_lossy_link` in tests/soak/test_regressions.py, an
expected failure.
