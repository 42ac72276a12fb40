# Messages stay pending at restarted radios of a large mesh

**Two causes are fixed. A crew's backlog still takes minutes, and single messages still stall.** Found by independent testers (models) of the client record.

A live `district` under faults lacked 531 of 9,561 deliveries after 600 s of quiet, where `beee6b0` lacked 2. Thirteen messages were
pending at three restarted radios of one crew. A second run lacked 436 of 11,240 after 900 s, with 8 pending at two radios.

## Causes

No in-process run stalled for so long, so it is not proven that these caused the live stalls. In one, a radio with links of 20 dB kept
messages pending for over 300 s. It was relaying among ten repeaters that share eight colours, and no repeater received any of its turns.

1. It then put its claim and its route first in most of its windows, granted ones included. A message that needs a whole window, as
   those after a restart often do, had no room. Each such frame still counted as a failed attempt. An unheard radio's route does the
   same, and [has become more frequent](bug-unheard-radio-keeps-weak-parents.md) since `beee6b0`.
2. A relay uses the windows for old entries, or for eight or more, only while it knows that its turns are lost. Among many
   relays, its parent sends a turn usage in about one turn of three, and a third of those confirm a lost turn by chance.

## Fix

1. A claim or a route that displaces an entry waits in the next window, and in every granted one. That frame is no attempt.
2. A relaying radio that hears five repeaters sends its own entries in windows, as any radio does.

Three radios of a crew sent 24 to 28 messages, restarted three times, and were made to relay. The table has the first
sample, at intervals of 50 s, without a pending message.

| Workload | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `beee6b0` | 150 s | 150 s | 150 s | 100 s |
| `9b6f197` | 100 s | 200 s | 150 s | 350 s |
| **Fixed** | 100 s | 200 s | 100 s | 150 s |

Without forced relaying, the two releases did not differ: 100 to 300 s on eight workloads. Five imitations of the live faults showed
no stall in either, or with the fix.

The second live case ran once more with the fixes, without a dropped frame. After 900 s of quiet it lacked 12 of 11,482 deliveries
instead of 436, and 2 messages were pending instead of 8. After 2 minutes it lacked more: 2,437 against 1,876. The faults' timing differs between runs.

**Cost.** Beside pending entries, a claim or a route can be one window later, or a series of granted windows.

## Not fixed

The two messages of that run had been pending for 18 and 27 minutes, at two radios. Their cause is unknown, and no test shows a stall that long.

The radios of a crew contend for one window in each round, and a sender repeats a fragmented message until its echo arrives. About one
message in 10 s gets through. A radio that hears five repeaters gets no turns for its backlog. Sending the next message
while the echo is due, and longer frames, [did not help here](window-backlogs.md).

## Not a regression: a backlog under a duty cycle limit

A backlog of 60 messages at a `max_duty_cycle` of 0.01 had delivered less than in `beee6b0` on 5 of 6 seeds, and counting an
[absence in laps](bug-limited-repeater-gives-false-gone.md) again had recovered most of that. The original layout was not recorded.
Of 18 layouts and workloads, only three radios beside a repeater lost over two messages on six seeds. These are the mean deliveries for each reader.

| Layout | Seeds | After | `beee6b0` | `9b6f197` | Absence in laps | With these fixes, 6 seeds |
|---|---|---|---|---|---|---|
| Three radios beside a repeater | 6 | 900 s | 35.3 | 31.3 | 34.9 | 34.1 |
| The same | 30 | 900 s | 32.9 | 31.9 | 34.3 | |
| The same | 30 | 1,800 s | 58.4 | 58.9 | 60.0 | |
| Two radios that hear only the repeater | 6 | 1,800 s | 22.0 | 35.3 | 33.0 | 32.3 |
| Two radios behind two repeaters | 6 | 1,800 s | 15.2 | 31.5 | 27.7 | 29.8 |

The loss nearly vanishes over 30 seeds, and the rule prevents false gone reports, so it stays.

## Tests

`test_claims_and_routes_leave_every_other_window_to_a_message` and
`test_relaying_radio_among_many_repeaters_sends_its_messages_in_windows` fail without the fixes.
`test_backlog_of_a_restarted_crew_is_acknowledged_in_two_minutes` is an expected failure.
