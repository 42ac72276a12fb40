# Readers of a large mesh lack sessions for good

Found by a model, while tracing the false gone reports of `churn`.

A reader uses the rows of a turn only if it holds the sessions of all their owners.

| Symptom | Cause | Fix |
|---|---|---|
| After 1,400 s of restarts on `churn`, the median reader lacked 27 sessions. In a mesh of 250, 8% of the readers lacked a restarted owner's session after 3 minutes. | A session had an exposure limit of 0.7, because a reader can solve the check for it. That works for only one missing session in a frame. | Outside a cold start, a relay among many gives a session a limit of 2.5 and sends it with the new entries. The checks of 0 to 4% of the turns then fail on `churn`. |
| Wiped repeaters of `implosion` lacked up to 311 sessions after 14 minutes, and showed those owners as `catching_up`. | Relays send parity only while they differ from each other. One reader's requests raised that estimate by less than the other relays' turns lowered it. | A node requests parity for one block. Every relay that hears the request answers, after its messages. They then lacked 58 to 114. |

The answers take 5 to 11% of the turns on `churn`, which rows lose. With answers ahead of messages, `surge`
delivered less. Readers that hear few turns still gain only about 50 sessions in 5 minutes (`wide`); that
remainder is part of [stale copies](bug-stale-copies.md).

A weak reader lost 8 of its 12 requests in shared report slots, and each cost a cycle. It now repeats an unanswered
request once in an idle window. A wiped reader also discarded the solution of its own block up to four times, and now solves
for its own session too, since relays may still hold that of its lost disk.

Not built: binding a row by time, where the reader's evidence of its session is later than the relay's learning
of its own. It is safe, since sessions never overlap, but few checks fail now.

Tests: `tests/protocol/test_session_repair.py`. Each fails without its fix. The test of wiped nodes is marginal: on six
other random streams, four take 360 to 600 s and two exceed its 600 s, both at the weak radio.
