# Crew reports: built, measured and removed

The models in which one radio reports for its crew reach a position p95 of 150 s on `millbrook`. The product loses
8% of the reports to the 8.6 owners that share a slot, and its cycle is 178 s.

## The design, at commit `d6383981`

A crew is a run of 4 to 10 adjacent addresses with equal channels. Report slots grow from 22 to 33 bytes, and a report
repeats the rows of up to 9 preceding addresses. A member whose row was repeated twice sends the next at 6 dBm, except
every fifth (every second for full rows). The freed slots take 17% more owners, so the cycle is 152 s. A short pending
message rides in its sender's report.

## Results

Runs of 2,700 s, with [zone coverage](zone-coverage.md) in both. Message p99 / position p95, in seconds, by seed.

| | With crew reports | Without |
|---|---|---|
| `millbrook` | 22/223, 24/238, 26/209 | 24/193, 23/201, 29/190 |
| The same with 9% and 26% more owners in a slot | 213, 234, 202; 233, 240, 225 | |
| The same with turns of 143 B | 25/200, 33/204, 25/186 | 31/195, 26/197, 25/196 |
| `district` | 12/56, 12/56, 14/57 | 15/62 |
| A 15-hop canyon | 41/68, 43/79 | 43/57, 49/47 |
| `churn`, seed 2 | 60/700 | 42/644 |

The turns are the limit, not the uplink. Longer report slots take 3.5% of the air from them, and a shorter cycle offers
them more fixes than they can carry across the valley. Only `district`, whose turns have room, gains, and it still
misses its 45 s. So the design is removed; the commit above runs it.

**Wrong guess:** the lower message p99 of the first runs was put down to messages that ride in reports. It is as low without.

## Other ways to shorten the crossing

These were tried in the two small models of [the lean transport](lean-transport.md#two-small-models), or in short runs. None left the
frontier between message delay and staleness that the turn size alone gives: holding a crew's rows until all have come, choosing rows
by cluster, solo turns for the middle repeaters (7% better on `millbrook`, 5% worse on `wide`), extra turns for them, silent end
repeaters, preemption of a turn by carrier sense, a window for relays only, and sends out of turn.
