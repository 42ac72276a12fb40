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

**Still open.** If a gap spans more than three such sends, or a whole ring before the first message that arrives, the
notices omit the oldest sessions. Their messages arrive late or not at all. The reader does get notices for that sender.
No message of bounded size can name every session.

**Tests.** `test_gap_notices_cover_the_skipped_sessions`, whose longest case is an expected failure, and
`test_restarts_add_a_bounded_number_of_links` in tests/protocol/test_gaps.py.
