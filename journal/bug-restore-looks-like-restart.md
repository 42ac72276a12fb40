# A restore followed by a restart gave no reset notice in time

**Found by** the fault search (seeds 921505, 4000302 and 5004482).

**Symptom.** A sender is restored to epoch 10, and boots twice before any node hears it. Its message of epoch 12
overtook one of the lost epoch 11. The reset notice came only with the earlier message.

**Cause.** Epoch 12 of the same history looked like the successor of the lost session. A reader also compared a session
only with the newest one, so it missed two superseded sessions of one epoch (4000302).

**Fix.** A session's first message to each recipient names its ancestors, back to the last one that a relay acknowledged:
the direct predecessor and the oldest seven. It then adds older ones, up to eight in all, back to the session of the previous
message to that recipient, since the acknowledging relay may never have heard the lost session. A reader stores the last eight sessions that it has heard of each owner. Two
ids for one epoch prove a lost disk, also if one is known only as an ancestor in a held message (5004482;
`test_ancestor_of_a_held_message_reveals_a_restore`).

**Rejected.** Ancestors in the session itself: every session would grow, and readers could no longer solve for one.

**Cost.** 3 bytes on those first messages after a restart, and 2 more for each further boot since the previous one, up to 19.
One record for each restarted owner at each reader, and two at the owner.

**Still open.** The epoch of the lost session may not be among those named: after nine sessions without a message in a
partition that never heard it, or if it is above the message's and the message's age is unknown. The earlier message is then marked,
but the notice comes with it. A reader may know any one of n earlier sessions, so a proof for every reader needs n ids, and
no bounded message has room for them.
Asking the sender would withhold each message after missed boots for a round trip, and for ever if the sender is dead.

A holder that knows of the restore now [flags the message](bug-known-disk-loss-not-passed-on.md), which does not help if none does.

**Tests.** In tests/protocol/test_session_order.py, `test_reader_that_knew_only_the_lost_session_gets_a_reset_notice` and
the next two, and `test_restore_is_noticed_after_sessions_in_another_partition`.
`test_restore_is_noticed_after_nine_sessions_in_another_partition` is an expected failure.

**Closed by the new core.** Message numbers count across boots, and a message links to the last send, so no list of ancestors is needed. The reader must hold a message or header of the lost disk; knowing its session is no longer enough.
The test is `test_restore_is_noticed_after_any_number_of_boots` in tests/protocol/test_reset_notices.py.
