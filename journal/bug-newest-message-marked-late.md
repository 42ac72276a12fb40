# A wiped or restored sender's newest message was marked late

**Found by** an independent tester (a model), the client record; the restore by a random test of the inbox (a model).

**Symptom.** After a reset notice, the sender's newest message had `is_late`. After a restore, it could have that mark
and no notice.

**Cause.** The mark was set unless the message provably followed every other session. The proof needs its send time, which
a restart of its holder loses. And after any gap notice, a message of a lower epoch counted as one that the gap had hidden.

**Fix.** A message whose order is unproven has `is_order_unknown` instead of `is_late`, and every client labels it "order
unknown". A lost session is dated from when the reader learned of it, so a message of known age has neither mark. A lower
epoch counts as earlier only after a gap at a session's start, and unless a lost disk is known to separate the sessions.

**Why the order stays unknown.** "A, wipe, B" and "B, snapshot, wipe, A, restore" give the reader the same frames, and in
the second run B is late. Only a trusted wall clock tells the runs apart. For the same reason, the message of an
[unnoticed restore](bug-restore-looks-like-restart.md) is still marked late after a gap at the start of a lost session.

**Cost.** A program that reads only `is_late` now gets no warning for a message that may be late. It must read both fields.
The column `is_late` of a history is set for either mark, as before.

**Tests.** In tests/protocol/test_session_order.py, `test_newest_message_of_unknown_age_is_not_late_after_a_wipe` and
`test_earlier_gap_does_not_make_a_restored_senders_newest_message_late`; tests/gateways/test_order_label.py.
