# Invitations: the root names who reports

**Decision.** The root invites named owners to the report slots, around one repeater at a time, and
then polls that repeater. This replaced turns by address (rounds.md, commit `d04c0e9`).

All figures are single runs of `millbrook` unless stated, made while other parts changed too. Two
runs that differ only in their seed are 20 to 30 s apart in message p99 and about 50 s in position
p95, so smaller differences mean nothing. docs/benchmarks.md has the current figures.

## The problem

With turns: message p99 78 s, position p95 1,041 s, 12,363 false gone reports. A trace showed
congestion collapse. Owners sent 45 to 75 reports a round and the polls carried 15 to 30, a row
waited up to 1,200 s at a repeater, and retries for liveness filled the slots and the forwards.
Nothing told an owner that its report had been useless.

## Who decides

| Option | Result |
|---|---|
| Each repeater invites its own owners | Needs agreed membership, and one more frame. Not built. |
| One member collects a crew's rows at low power | By estimate 14 to 30% less air for each row: the polls and the broadcast remain. Not built. |
| The root lists addresses and slots (chosen) | 7 to 10 bits for each owner, three times. 90 to 97% of reports reach a repeater, against 80 to 85%. |

## Steps

The first 3,000 s or less, so the cold start weighs more than in a whole run.

| Step | Round | Rows a second | Message p99 | Position p95 | False gone |
|---|---|---|---|---|---|
| Visits, unknown owners invited at a steady pace | 13 s | 1.3 | 42 s | 1,770 s | 2,276 |
| Rounds that grow while owners are late | 23 s | 1.7 | 64 s | 955 s | 22,724 |
| A census, and empty reports when nothing changed | 13 s | 1.5 | not run | not run | not run |
| Summonses, shorter records | 14 s | 1.6 | 48 to 65 s | 814 to 880 s | 1,352 to 4,869 |
| All reports without rows while owners are late | 19 s | 1.0 | 43 to 166 s | 800 to 1,381 s | 1,808 to 22,322 |
| Beats instead, no handover during the census (whole runs) | 21 s | 1.5 | 64 to 95 s | 681 to 734 s | 103 to 466 |
| Younger liveness ranges, urgent repeats in every frame (whole runs) | 21 s | 1.4 | 66 to 92 s | 744 to 849 s | 0 to 338, once 15,140 |

The run with 15,140 changed its root several times, so a handover now needs a larger lead.

## Liveness

| Option | Result |
|---|---|
| Rows alone, with urgency that has a pole at 740 s | No false gone in the steady state. Thousands after the cold start, because visits reach the owners in another order than the census did. |
| Visits without rows | 1.85 owners a second, against 1.7 with rows. Slots and polls cost more than the rows do. |
| Beats from an age of 430 s, always | They displace rows, which makes more owners late: 21 beats a round for good. |
| Beats only while 35 owners are late (chosen) | 7 to 11 a round. With 80 instead of 35, position p95 was 50 s lower and false gone 49 to 593. |
| Ranges of one age, 700 s | The remaining false gone reports were all at 6 readers in coverage holes, which missed the ranges for 200 s. |
| Ranges of the youngest age that stays compact, in turn (chosen) | 0 to 6 in most runs of 3,300 s. |

What remains is mostly one to four weak owners in a run, whose beats and summonses all fail. Whole
runs, seeds 1 to 3:

| Summons | False gone, `millbrook` | `storm` | Position p95, `millbrook` |
|---|---|---|---|
| From 670 s, every second round (chosen) | 1,434, 142, 0 | 110, 835, 636 | 743 to 855 s |
| From 610 s, every round | 475, 0, 0 | 837, 0, 835 | 828 to 849 s |
| From 640 s, every round, before unknown owners | 592, 433, 33 | 7,057, 0, 1 | 797 to 874 s |

One lost owner counts about 600 times, so these do not differ measurably.

## The forward sequence

Forwards of about 2,400 s, by cause of loss at the root.

| Option | Lost to hidden repeaters | To the adjacent rank | Alone | Of all |
|---|---|---|---|---|
| One sequence in the order of the map, with restarts | 87 | 23 | 32 | 481 |
| Two regions, each started by the root (chosen) | 22 | 21 | 36 | 553 |

Only repeaters that hear the sender well forward at first. Thresholds from 0 to 20 dB made no
measurable difference. More message windows (one for 1.5 senders instead of 2.7) gave p99 51 to 80 s
against 51 to 72 s, and position p95 60 s more.

## The broadcast

| Option | Result |
|---|---|
| A session's first record with two passes | 560 to 570 owners known at 700 s, against 610 to 620 with one pass. |
| Its first two records complete, one pass each | Rounds of 30 s until 1,300 s; message p99 63 to 81 s. |
| One complete record, and repair from neighbours (chosen) | Message p99 49 to 106 s; 50 to 120 low-power requests a round until 1,700 s. |
| Two passes for all rows | Position p95 unchanged (762 to 789 s), worst reader 1,050 to 1,400 s instead of 2,200 to 2,700 s, message p50 21 s instead of 17 s. |
| Direct and crew messages sent once | 96 to 98% delivered without repair: a hole in a stream blocks later messages to everyone. |
| Their second send as a stub, and the second pass aimed at the recipients (chosen) | 99.4% without repair. |

## Ledger of a 20.7 s round

From 1,500 to 3,300 s of one run, with 29.6 rows and 2.9 message frames a round.

| Part | Seconds | Carries |
|---|---|---|
| Polls | 3.0, of which 0.8 unused | 3 polls, 24 rows |
| Report slots | 3.0 | 28 reports, 11 beats |
| Open slot and message windows | about 1.6 | 2.9 messages, 1.2 receipts |
| Forward sequence | about 4.1, of which 1.5 idle | 2.9 frames with messages, 1.3 others, 1.5 of the root |
| The root's frames | 3.5 | 420 B: 3.8 entries, the schedule, liveness, the rows |
| Passes | 5.2 | The same again, and part of it a third time |

**A row costs about 0.33 s of the channel, and rows get half of it.** That is 1.4 to 1.7 rows a
second. A p95 of 90 s needs more than 5, and a message p99 of 20 s needs rounds of 7 s, whose fixed
costs alone are 4 s.

## Failures and wrong guesses

- The estimate for this design was 2.3 rows a second in rounds of 13 s. Polls hold 8 rows and not 12,
  because neighbours deliver part of each visit, and a row takes 6 bytes and not 4.5, because at a
  cycle of 400 s nearly every row must carry telemetry.
- Every parameter of the visits (power ratio, detour, poll cost, age threshold) is flat near its
  value.
- The election score hardly separates repeaters: the best ten differ by 6 points of 200, and reach
  340 to 520 nodes. Six handovers in one cold start each restarted the census. Rounds now have their
  own score, which weighs weak links.
- The first frame was always full, so the repeats of a shutdown never went out. That, and a slow
  takeover, caused most late gone reports.
- The root adds message windows by the senders that it hears. In `churn`, 12 senders filled one window
  for minutes and none was heard. A third attempt may now use any slot; p99 there is still 284 to 551 s.
- After a partition the root spent its slots on absent owners, each until it had failed three times.

## A row that only a repeater has confirmed

A soak seed of 74 nodes never converged: a repeater's own row had been echoed by a neighbour, so it
counted as confirmed, and the repeater's polls carried only evidence. The same happened to a radio
whose row was in a poll that the root missed. Up to 250 members, an invited owner now repeats its row
until it hears it from the current root. With this and the readers' new repair, `district` converges
in 172 to 212 s, where it never did.

## What it cost

Against the log at `d84844e` (replication-log.md), messages and false gone reports are far better and
positions are not. On generated valleys, position p95 rose from 59 to 103 s at 160 radios and from 94 to
136 s at 200, and the largest mesh with no copy over 60 s stale fell from 32 radios to 10 or 20, by the run. Against
`v0.1.0`, `millbrook` went from a message p99 of 324 to 500 s and a position p95 of about 4,200 s to
58 to 84 s and 743 to 855 s, on other seeds.

## What to try next

1. Records near 2 bytes, as low bits against a verified base. A crew's rows in one frame, sent straight
   to the root, gained little without them (liveness.md).
2. Slots before the polls in the same round, which takes one round out of every row's delay.
3. A second opening for messages in a long round, with a forward sequence of the best repeaters only.
4. A slot of its own for a summoned owner that has failed before.
5. Relays chosen from measured links. The nominal model does not know which crews are in holes.
