# Carrier sense

## With the record protocol

Carrier sense now serves small, deep and repeater-less meshes, and small meshes that need repair.
[deep-meshes.md](deep-meshes.md) has its relaying rules.

| `crew` | Rounds | Carrier sense | Rounds, suspended for repair |
|---|---|---|---|
| No faults, seeds 1 to 6: position p95 | 17 to 19 s | 37 to 41 s | 17 to 19 s |
| The same: position maximum | 89 to 110 s | 207 to 388 s | 88 to 110 s |
| The same: message p99 | 8 to 23 s | 7 to 15 s | 8 to 23 s |
| 900 s of the fault search's faults, 24 seeds: failures | 15 | 1 | 6 |
| The same: position p95, geometric mean | 87 s | 43 s | 57 s |

Rounds are better while nothing goes wrong, but they send two of three requests at low power to a near
radio, which often does not hear them or lacks the same data. Letting every radio search and supply in
small rounds did not help (12 failures before, 13 after); it stays because a radio may be the only
holder. **Chosen:** the root of a mesh of up to 64 members suspends rounds for 200 s when it hears a
burst of requests. With a limit of 70 s of demand, 2 of the 6 runs without faults were suspended at
some time, and one had a message p99 of 18 s instead of 8 s; the last column is from that limit. It is
now 90 s, which also gives 6 failures. Carrier sense alone remains the more robust of the two.

With invitations, on the 133 valleys of the fault search that have 15 to 70 nodes (tuning seeds):

| Rule | Failed |
|---|---|
| Never suspend rounds | 86 |
| Limit of 90 s, requests only | 50 |
| Limit of 90 s, returning nodes too | 45 |
| Limit of 45 s | 37 |
| No rounds | 33 |
| Later code: limit of 70 s (chosen), and of 45 s | 51, 39 |

45 s was rejected because the repair of one rebooted radio then suspends rounds for everyone. Eight
live audits of `crew` with each limit showed no clear difference.

## The earlier log design: `v0.1.0`

`v0.1.0` is commit `22a654f`. It has no rounds. Every later version is measured against it.

### Figures

`cellmesh run SCENARIO --seed N --in-process` at that commit. `crew` seeds 1 to 3, `district` seed 2
and `millbrook` seed 3 also ran on processes, with the same figures. No run has a safety violation
or a late gone report.

| Scenario, seed | Delivered | Message p50 / p99 (s) | Position p95 / max (s) | Telemetry max (s) | Convergence (s) | False gone |
|---|---|---|---|---|---|---|
| `crew` 1 | 100% | 1.1 / 6.3 | 9.4 / 43 | 37 | 20 | 0 |
| `crew` 2 | 100% | 0.8 / 4.5 | 10.1 / 49 | 35 | 15 | 0 |
| `crew` 3 | 100% | 0.8 / 6.1 | 9.2 / 49 | 33 | 27 | 0 |
| `district` 2 | 100% | 11 / 49 | 203 / 1,417 | 1,394 | 269 | 0 |
| `district` 3 | 100% | 13 / 39 | 176 / 2,945 | 2,959 | 242 | 0 |
| `millbrook` 3 | 99.95% | 63 / 500 | 4,214 / 4,487 | 4,483 | never | 547,894 |
| `millbrook` 4 | 99.97% | 58 / 324 | 4,182 / 4,489 | 4,488 | never | 748,015 |
| `millbrook` 5 | 99.90% | 51 / 411 | 4,072 / 4,490 | 4,486 | never | 716,701 |

`crew` was tuned on seeds 1 to 6. Its position maximum on seeds 4, 5 and 6 is 50, 75 and 59 s, so the
60 s mark holds with little room, and not on every seed.

`millbrook` delivers its messages and little else. The log carries one block of 236 bytes in 33 s.
Messages take much of it, and many owners never get a row in. The run exits with status 1 for its
false gone reports.

### The small mesh

`crew` began with a position maximum of 128 to 169 s. Its 30 radios write once a second in all, and a
report reached a repeater 8 times in 10. Two thirds of the collisions in one trace were starts within
the 21 to 31 ms that sensing and turnaround take; the rest were hidden terminals. One weak owner
failed 8 times in a row. Each row includes those above it, unless it says otherwise.

| Change | Position max (s), seeds 1 to 4 | Note |
|---|---|---|
| Start | 169, 131, 156, 128 | Each block extended an owner's hold, so some sent nothing for 50 s. |
| No such hold, short windows, prompt retries | 106, 106, 1,234, 128 | Seed 3 collapsed and stayed so. |
| Skip every other position; a ration for each node | 57, 101, 55, 61 | p95 rises to 30 s, and retries get half the time. |
| Backoff that adapts to 60% busy senses | 87, 77, 74, 136 | Too eager, since 50% busy is normal. Kept at 75%. |
| Turns after each block, instead of skipping | worse; traces only | A turn was shorter than three senses and a frame, so turns overlapped. |
| One sense, exact turns, requests in turns too | 56, 51, 101, not run | 93% of reports arrive. The tail is now single readers that miss a block. |
| A block frame repeats the previous small block | 43, 49, 49, 50 | Message p99 on seed 2 fell from 31 to 4.5 s; message retries were shortened in the same step. |

A wrong guess: that the load controller would stop a collapse. In the collapsed run the sequencer
sensed a load near its target, and the report delay stayed under 15 s.

### The large mesh

Six settings of the relay count, backoff window and target load were all stopped by hand, in collapse.
The cause is the receiver lock: a repeater that has locked on a weak frame loses a strong one that
starts later, so its loss rate equals the share of time that any radio in range is sending. No
backoff fixes that, so `access/phases.py` separates the traffic in time.

| Change | Result on `millbrook`, seed 3 |
|---|---|
| A fixed cycle; every repeater relays in one of 5 random slots; a ration of frames for each radio; repair from the nearest radio at low power | 0.3 to 1% of nodes miss a block after repair. The first handover caused 1,200 requests in 200 s. |
| Fewer repeater offers; backups wait half a cycle | 100% delivered, message p99 151 s, position p95 4,072 s. |
| The deputy starts in the block's own slot | Handovers pass without a wave of requests. |
| A longer repeater phase, a longer wait before entry requests, and the `crew` changes | The tagged figures. Repeater offers reach the sequencer about 40% of the time, up from 20%, but message p99 is three times worse. These changes were not measured one by one. |

Not built: relays named by the sequencer, which rounds have, and a second block in a cycle, which is
the obvious way to carry more rows.
