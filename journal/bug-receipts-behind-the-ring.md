# A delivered message stayed expired at its sender

**Found by** an independent tester (a model), the client record: four receipts were missing after bursts longer than the ring.

**Symptom.** The recipient had the message, and the sender showed `EXPIRED` for good. A sender that was cut off for 100 s during a
burst of 200 sends lacked 2 to 25 receipts in each of four runs.

**Cause.** The sender missed the receipts when they first spread. Only its audit of the undelivered messages would fetch them again, and
that covers only the messages that it holds. Its next 128 sends evicted those, and the receipts of these sends evicted the missed
receipts everywhere.

**Fix.** Nodes keep two rings of receipts: a sender that is cut off can be at most one ring ahead of its acknowledged
messages. The sender requests the receipts of its last 128 expired and evicted messages, at intervals that double.

**Wrong guess.** Two rings alone restored 12 of 39 receipts, since nothing requested the others.

**Cost.** Up to 128 more stored receipts for each session with over 128 messages.

**Limit.** A restart of the sender ends these requests, and the message stays expired.

**Test.** `test_receipts_reach_a_sender_that_filled_its_ring_while_cut_off` in tests/protocol/test_receipts.py.
