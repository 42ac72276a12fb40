# A burst of direct messages drains slowly, and delays channel messages

**Open, and worse than at `beee6b0`; no fix tried yet.** Found by an independent tester (a model) of the fixes.

With 8 repeaters and no fault, 55 radios each sent 8 short messages to one radio. In simulated runs, all arrived in the end.

| | `beee6b0` | `d303026` |
|---|---|---|
| Live, two runs: delivered after 900 s, of 440 | 378, 381 | 309, 309 |
| Simulated, two seeds: delay p99 (s) | 1,176, 1,124 | 1,403, 1,513 |

`26ae5a4` had 1,085 s on the first seed, so a later fix made it worse. Undoing the new rule for a backlog's lease changed nothing. Untested suspects are
[keeping direct messages queued](bug-direct-message-stops-midway.md) and the [other fixes for backlogs](bug-send-backlog-stalls.md). They stay, because
they fix messages that did not arrive at all.

Test: `test_burst_of_direct_messages_arrives_within_ten_minutes`.
