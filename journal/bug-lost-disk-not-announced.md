# Messages were reordered when both ends had lost a disk

**Found by** the fault search (seeds 500429, 700014, 921162, 922704, 922848, 924226, 3000171) and the audit.

**Symptom.** A message from the sender's lost disk arrived after a later one, with no reset notice before that.

**Cause.** The sender knew of its loss, but had no link for this reader, and the wiped reader knew of no earlier session.

**Fix.** Each message has a flag for a known loss. The first flagged message that a reader stores, even a blocked one,
puts a reset notice before the next delivery. A message that provably precedes a loss no longer gets that loss's
notice, which then stays due for the new session.

**Cost.** One bit in each message. Each new reader of such a sender gets one reset notice.

**Tests.** `test_sender_that_knows_of_its_lost_disk_tells_a_new_reader` and those after it in
tests/protocol/test_session_order.py.
