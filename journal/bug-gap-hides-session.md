# A gap notice omitted an earlier session, and restarts inflated messages

**Found by** independent testers (models), the client record and the core; soak seeds 500474 and 801152.

**Symptom.** A message from before its sender's restart was skipped with no notice. In the other direction, after 75
restarts an 8-byte text took 640 s, and messages were reordered.

**Cause.** Only a session's first message to a recipient named earlier sessions, and a gap may cover that message. It
named all of them, at 5 bytes each, but only those with a send to the same recipient.

**Fix.** Every message names the last sends of earlier sessions that may share a reader with it, the newest three
beyond its direct predecessors, while they are in the ring and lack a receipt.

**Rejected.** Naming all sessions: 105 bytes after 20 restarts. Naming one: two restarts within a gap are ordinary.

**Cost.** After a restart, a message is 5 bytes longer, and up to 16 after several, for the next 128 sends.

**The remainder.** No message of bounded size names every session. A gap still hid the sessions beyond those three, beyond
the ring, or beyond the six of a migrated message, and a direct message that a wiped reader had confirmed (seed 500474).
A notice that includes the start of any session but a history's first therefore begins at number 0, which stands for
whatever the inbox lacks of the earlier sessions. The checker credits it only for messages that the sender's disk knew
at that start, and reports it as avoidable if a connected node holds one of them.

A message says whether its links cover every send since the oldest of them. If they do, and the reader has passed any of
them, the notice has its exact range. That is the case after up to three restarts within the ring. The rest cannot be
exact: a reader may hold one message of a sender that is dead, and the ranges of n sessions need n random 32-bit ids.

With that, the checker no longer accepts just any notice for a message whose every copy was wiped.

**Tests.** In tests/protocol/test_gaps.py, `test_gap_notices_cover_the_skipped_sessions` and the four after it, and
`test_gap_notices_after_a_complete_session_are_exact`;
`test_gap_notice_includes_the_migrated_sessions_that_no_link_names` in tests/protocol/test_migration.py.
