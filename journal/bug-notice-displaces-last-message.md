# A long message stayed behind when its radio stopped with the repeater

**Found by** a model tester of [the spreading of notices](shutdown-notice-spread.md), which caused it. On the real system, 14 of 16 such messages were missing after 120 s, and 4 before. They stayed `pending` until the next boot.

**Cause.** The echo of a relay that stops no longer acknowledges a notice. Records alternate in the windows, so the notice took every second one of the 30 s in which a radio stops, and a message of two fragments ran out of time.

**Fix.** While a radio stops, notices go last in its windows. They also have every report, and idle turn slots. Messages missing after 120 s, on 24 seeds, in which no notice was late:

| | Two senders among 5 radios | One among 12 |
|---|---|---|
| Before the spreading | 19 of 48 | 1 of 24 |
| With it | 34 | 9 |
| Notices last, once a relay has echoed the own one | 25 | 6 |
| **Notices always last** | 22 | 1 |

**Open.** A stop lasts 30 s, which is often too few windows for two long messages. The tester's script on real processes still misses 13 and 10 of 16, against 4 and 8 before the spreading, so a part of the regression
may remain. We did not trace that. Test: `test_long_messages_leave_two_radios_that_stop_with_their_repeater`.

**Test.** `test_long_message_leaves_a_radio_that_stops_with_its_repeater`.

**Cost.** No notice was late in those runs. It was not measured with a backlog, or in a large mesh.
