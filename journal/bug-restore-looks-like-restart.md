# A restore followed by a restart gives no reset notice in time (open)

**Found by** the fault search (seed 921505).

**Symptom.** A sender is restored to epoch 10, and boots twice before any node hears it. Its message of epoch 12
overtakes one of the lost epoch 11. The reset notice comes only with the earlier message, which is marked late.

**Cause.** Epoch 12 of the same history looks like the successor of the lost session. A reader that had none of that
session's messages sees the same frames as after a plain restart, and the sender knows of no loss.

**Not built.** Each session could name its predecessor. That adds 16 bits to every session and message, changes how
readers solve for sessions, and still fails after a third boot.

**Test.** `test_reader_that_knew_only_the_lost_session_gets_a_reset_notice` in tests/protocol/test_session_order.py, an
expected failure.
