# A gap notice for a message that a silent holder still has

**Found by** the fault search (seeds 500349, 500529, 1001257, 1130832 and 1132077).

**Symptom.** The sender is dead or wiped, and every frame of the only holder is lost for the whole timeout. The reader
gets a gap notice and the later messages. Once the holder is heard, the message follows, marked late.

**Cause.** A reader does not know who holds a message. Its inputs equal those of a run in which every holder is dead.

**Narrowed.** The wait is now longer for a silent sender, and starts again when any node restarts; see
[bug-gap-notice-for-running-sender.md](bug-gap-notice-for-running-sender.md). The reader also
[asks every node](bug-gap-notice-without-request.md), so one short frame of the holder is enough.

**No fix is possible.** In the test's mesh, run the holder with its frames lost for 600 s, or leave it dead. The reader and
the relay receive the same 510 frames at the same times. With the holder dead, the later message must be shown, which needs
the notice. So any rule gives the notice in both runs or withholds that message in both, and a longer timeout only needs a
longer loss. The notice therefore says that the messages may still arrive, and the message is shown when it does.

**Rejected.** Waiting until every silent node is gone. Whenever any radio had just died, a message behind a lost one
would be withheld for 15 minutes; two tests in tests/soak/test_regressions.py require it within 480 s and 120 s.

**Tests.** In tests/soak/test_regressions.py, `test_no_gap_notice_while_the_only_holder_is_behind_a_lossy_link` is an
expected failure. `test_silent_holder_looks_dead_and_its_message_is_shown_later` compares the two runs.

**No longer an open bug.** It is one of the [undecidable cases](../docs/guarantees.md#undecidable-cases), and has a defined behaviour.
The test is `test_message_of_a_holder_behind_a_lossy_link_follows_its_gap_notice` in tests/soak/test_regressions.py.
