# A wiped sender's newest message is marked late (open in part)

**Found by** an independent tester (a model), the client record.

**Symptom.** After a reset notice, the sender's newest message has `is_late`.

**Cause.** The mark is set unless the message provably follows every other session. The proof needs its send time,
which a restart of its holder loses.

**Fixed in part.** A lost session is now dated from when the reader learned of it, so a message of known age is no
longer marked falsely (`test_message_is_not_late_if_the_lost_session_was_known_before_its_send`).

A message whose lateness is unproven also has `is_order_unknown`, and every client labels it "order unknown" instead of
"late" (`test_late_mark_says_whether_it_is_proven`, tests/gateways/test_order_label.py).

**Why the rest stays.** "A, wipe, B" and "B, snapshot, wipe, A, restore" give the reader the same frames, and in the
second run B is late. Without the mark, an older order would read as the newest. Only a trusted wall clock tells the
runs apart.

**Test.** `test_newest_message_of_unknown_age_is_not_late_after_a_wipe` in tests/protocol/test_session_order.py, an
expected failure.
