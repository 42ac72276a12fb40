# Rounds: the uplink and the gather

**Decision.** Owners report several to a slot. The root polls repeaters for rows, and messages reach
it through a carrier-sensed sequence. The turns by address below were later replaced
(invitations.md). All figures are single seeds from the design
work; docs/benchmarks.md has the current ones. Rows of one table differ in other small ways too, so
they rank the options and no more.

## Rounds against carrier sense

These were measured with the earlier log (replication-log.md).

| Option | Result |
|---|---|
| Plain carrier sense | Collapsed from about 160 nodes: `district` delivered 42%. |
| Tuned carrier sense (`v0.1.0`, `22a654f`) | `millbrook`, seeds 3, 4, 5: 99.95, 99.97, 99.90% delivered, message p99 500, 324, 411 s, position p95 4,214, 4,182, 4,072 s. |
| Rounds, slots of 11 bytes | Reports of 12 to 16 bytes overran the slot. 20 to 40% arrived. |
| Rounds, slots of 16 bytes (chosen) | 75 to 90% arrived. The first 2,400 s of `millbrook`: message p99 62 s, position p95 544 s. |
| The same, 50 slots per round instead of 40 | Position p95 524 s, but message p99 268 s. |
| Rounds without polls, for deep meshes | Collapsed. See deep-meshes.md for the replacement. |

## The uplink

An offline model of capture on `millbrook`: the share of reports that any repeater receives.

| Collecting repeaters | 2 senders | 4 | 6 | 8 |
|---|---|---|---|---|
| The best 10 | 0.79 | 0.54 | 0.40 | 0.32 |
| The best 22 | 0.98 | 0.87 | 0.73 | 0.62 |
| All 40 | 1.00 | 0.97 | 0.89 | 0.81 |

So a few hubs cannot replace the 40, and the gather has to serve them all.

| Option | Result |
|---|---|
| Random slots | `crew`: 11 reports in 5 slots, position p95 89 to 115 s, max 669 to 1,301 s. |
| Turns by address (chosen) | `crew`: p95 18 s, max 51 to 56 s. |
| Retries in any round | `millbrook`: about 20 senders in each slot, and 83% of messages delivered. |
| Retries only in the next turn, or in slots of their own (chosen) | 80 to 85% of reports arrive. |
| Messages among the reports, 12 dB above them | 60 to 80% of attempts reach a repeater. |
| Slots for messages (chosen) | 90 to 97%. |
| Owners near expiry in the message slots | 12 frames a round there, and 91% delivered. |
| Full power, against up to 8 dB less (chosen) and 16 dB less | False gone 35,179, 26,761 and 31,713. Position p95 983, 963 and 862 s. Message p99 153, 115 and 249 s. |

An 11-byte report was not kept. It needs a short envelope that only nodes with the session can open,
which the log had. A report now has 17 to 21 bytes, and a slot lasts 350 ms instead of 301.

## The gather

| Option | Result on `millbrook` |
|---|---|
| One poll a round, sized by reported backlog | Each repeater waits 400 s. Duplicates go stale in the queues. |
| Polls predicted from each owner's last collector (chosen for rows) | 3 to 7% of records lost. Median latency 94 to 213 s. |
| Rows in a carrier-sensed sequence of the 25 repeaters that the root hears best | 22% lost. With a root off the centre, one end of the valley had no member, and 92% of messages were delivered. |
| The same with all 38 audible repeaters | About 50% lost. A hidden repeater's count always ends during the frame, so the risk is the number of waiting senders times the share of hidden pairs. |
| Messages by a forwarder that the sender names, with random backoff | About 2 forwards for each message, 45 to 65% received. |
| Messages in the sequence (chosen), central repeaters first | 55 to 75% received. The order made no measurable difference. |

Concurrent gathering was not built. The model above suggests pairs of neighbouring repeaters in one
slot, which would shorten the latency but not raise the throughput.

## The length of a round

A frame holds 255 bytes, and a round has about 6 s of fixed costs.

| Option, whole `millbrook` | Round | Message p99 | Position p95 |
|---|---|---|---|
| One frame | about 13 s | 81 s | 1,884 s |
| A second frame from 35 waiting rows | | 91 s | 1,145 s |
| From 22 (chosen) | about 20 s | 86 to 125 s | 932 to 960 s |
| From 10, with longer polls | 22 s | 115 to 121 s | 963 to 1,002 s |
| From 10, and each message sent once instead of twice | 22 s | 504 s | 966 s |

Extra rounds without an uplink sped up the cold start, but put 12 messages into one window.

## Ledger of a 20.5 s round on `millbrook`

From a trace with 11 slots. The parts overlap a little, because they are means of different rounds.

| Part | Seconds | Carries |
|---|---|---|
| Polls | 3 to 4 | 29 records |
| Turns, retries and messages | 3.9 | 45 reports, 2.7 message frames |
| Forwards | 4.1, of which 1.8 idle | 2.4 messages |
| Broadcast and two passes | 5.7 | 5 entries, the schedule, liveness, a few rows |
| Rows and one pass | 4.2 | 30 rows |

**Messages take about half of the round, 4 s each,** for about 40 bytes.
Rows get about 1.8 a second, and a 90 s p95 needs more than 5.

## Repair and liveness

- Low-power repair is not free. With every radio asking at will, 200 frames a round drowned the polls.
  A token bucket for each radio, and a move from the polls to the turns, fixed that.
- Rows alone cannot keep 640 owners alive. With ranges from the root, false gone reports on the whole
  run were 120,490. Three retry slots and forwarded evidence brought them to 26,761, and a root that
  tracks its own round length from the start to 11,742. Most of the rest fall in the cold start.
