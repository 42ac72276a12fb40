# Readers gave up messages of a running sender

**Found by** an independent tester (a model), the core; soak seeds 901900, 1101032, 1300461 and 3400927.

**Symptom.** Dozens of gap notices, and then the same messages, marked late.

| Cause | Fix |
|---|---|
| Behind four relays, the sender's evidence was up to 208 s old, and the timeout is 70 s | The timeout starts 5 minutes after the evidence |
| After two restarts nothing proved that the sender held its backlog, so the wait ended after 15 minutes | Each old message that arrives renews the wait. Any blocked message of the current session is proof, and so is the absence of the lost-disk flag. |
| A wiped sender with the lower epoch did not count as a holder | Use the provably latest session |
| A wiped reader in epoch 1 waited without bound for a message that it had confirmed | Epoch 1 proves nothing |
| The only holder was off for 28 s, too short to count as a return | A new session of any node in contact renews the wait |
| After a restart of the reader, its wait for direct messages was bounded | The renewal by old messages covers that too |

**Rejected.** An unbounded wait for any session of the same history: a restored sender may lack the message and never
learn so.

**Cost.** A message behind a lost one of a dead sender arrives 5 minutes later.

**Tests.** tests/protocol/test_gaps.py.
