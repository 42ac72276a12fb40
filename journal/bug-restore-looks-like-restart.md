# A restore followed by a restart gave no reset notice in time (open in part)

**Found by** the fault search (seeds 921505 and 4000302).

**Symptom.** A sender is restored to epoch 10, and boots twice before any node hears it. Its message of epoch 12
overtook one of the lost epoch 11. The reset notice came only with the earlier message.

**Cause.** Epoch 12 of the same history looked like the successor of the lost session. A reader also compared a session
only with the newest one, so it missed two superseded sessions of one epoch (4000302).

**Fix.** A session's first message to each recipient names its ancestors, back to the last one that a relay acknowledged:
the direct predecessor and the oldest seven. A reader stores the last eight sessions that it has heard of each owner. Two
ids for one epoch prove a lost disk.

**Rejected.** Ancestors in the session itself: every session would grow, and readers could no longer solve for one.

**Cost.** 3 bytes on those first messages after a restart, and up to 19 after a series of unheard boots. One record for
each restarted owner at each reader.

**Still open.** The epoch of the lost session may not be among those named: after two acknowledged sessions in a partition
that never heard it, or if it is above the message's and the message's age is unknown. The earlier message is then marked,
but the notice comes with it. A reader may know any one of n earlier sessions, so a proof for every reader needs n ids, and
no bounded message has room for them. Always naming eight would cost every radio 17 bytes and only move the limit.

**Tests.** In tests/protocol/test_session_order.py, `test_reader_that_knew_only_the_lost_session_gets_a_reset_notice` and
the next two. `test_restore_is_noticed_after_two_sessions_in_another_partition` is an expected failure.
