# Polled rounds and the uplink

**Decision.** Large meshes use slotted, concurrent reports that repeaters capture and the sequencer
polls. The figures here are from single seeds during design; docs/benchmarks.md has the current ones.

| Option | Result |
|---|---|
| Plain carrier sense | Collapsed from about 160 nodes: `district` delivered 42%. |
| Tuned carrier sense (`v0.1.0`, `22a654f`) | `millbrook`, seeds 3, 4, 5: 99.95, 99.97, 99.90% delivered, message p99 500, 324, 411 s, position p95 4,214, 4,182, 4,072 s. |
| Rounds, slots of 11 bytes | Reports of 12 to 16 bytes overran the slot. 20 to 40% arrived. |
| Rounds, slots of 16 bytes (chosen) | 75 to 90% arrived. The first 2,400 s of `millbrook`: message p99 62 s, position p95 544 s. |
| The same, 50 slots per round instead of 40 | Position p95 524 s, but message p99 268 s. |
| Rounds without polls, for deep meshes | Collapsed. See deep-meshes.md for the replacement. |

An offline model of capture on `millbrook` gave 6.0 reports received per slot from 7 senders, 7.2
from 10 and 9.0 from 25. `district` has few repeaters and reaches about 3.

## Ledger of an 11.4 s round on `millbrook`

| Part | Seconds |
|---|---|
| Request, report, wide and message slots | 3.0 to 3.3 |
| Polls | 2.3 to 2.7 |
| Forwarded messages | 0.6 to 1.0 |
| Block and two relay passes | 3.8 to 4.6 |
| Repair | 0.4 |

The log carries about 2 rows per second. A 90 s p95 for 600 radios needs several times that. Every
row crosses the air once in a report, once in a poll and three times in the downlink, and a stale row
is a longer delta, so slowness feeds itself.

## Failures

- Frames that did not start on a slot boundary locked receivers on the weaker sender.
- Replies that overlapped reports or polls arrived 45% of the time and locked collectors.
- Forwarders that the sequencer cannot hear collided with the block.
- When the sequencer has a queue, owners retry and collectors gather the same rows twice.
- Only 72 to 88% of polls and 40 to 70% of forwards reach the sequencer. Open.
- In a mesh of 48 nodes, one status waited 200 s for a wide slot. Open.

## Not built

Concurrent gathering, aggregation within a crew, velocity prediction, a checkpoint of the log on disk
for warm restarts, and delivery of a message only as wide as its recipients.
