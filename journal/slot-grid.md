# The slot grid

## A fixed grid

The design called for turns that grow with the last cycle's load. That needs all nodes to agree on a profile,
through partitions. I built a grid that follows from the roster and the modem alone, so that there is nothing to
agree on. The cost shows under overload: at three times the messages, these take over half of every turn.

## Sizes

A report slot has 16 bytes, not 11. That costs 3% of the air, and makes room for a full row, a session, a
request or three predecessors.

`millbrook` from a seeded table, single runs, before reports carried predecessors:

| Turn bytes for each report | Round (s) | Cycle (s) | Message p50 (s) | Position p95 (s) |
|---|---|---|---|---|
| 12 | 5.8 | 163 | 6 | 303 |
| 15 | 6.2 | 176 | 8 | 261 |
| 20 | 7.1 | 201 | 10 | 261 |

`crew`, 2,400 s, seeds 1 and 2:

| Owners in a slot | Turns | Message p99 (s) | Position max (s) |
|---|---|---|---|
| 1.27 | 3 of 110 B | 9, 11 | 177, 177 |
| 1 | 3 of 110 B | 11, 11 | 139, 109 |
| 1 | 2 of 110 B | 12, 6 | 60, 57 |
| **1** | **2 of 88 B** | 8, 7 | 53, 51 |

**Wrong guess: short turns suit every small mesh.** With two turns of 88 bytes for all of them, 16 of 120 small
fault seeds failed instead of 3, because such a turn holds one message beside its beacon. Now a mesh gets short
turns only if they are what lets it keep the 60 s promise.

`district` does not reach its position mark of 45 s with any grid that I tried: 61 to 78 s with 4 to 8 report
slots and 2 or 3 turns, and 51 s with 6 slots and one repeater in a turn, which doubled the 99.9th percentile.

Canyons also qualified for short turns, by their many repeaters, and position p95 rose from under 120 s to between
238 and 426 s. So a mesh with more repeaters than colours keeps the usual turns.

**A defect in the shift of lanes.** The shifted index wrapped within its cycle, so an owner near the end of a
lane at times waited two cycles. Letting it run into the next cycle took `millbrook`'s position p95, from 1,500
to 2,700 s, from 197, 195 and 190 s to 183, 185 and 177 s.
