# Whole runs after the fixes of 0.6.0

**Question.** The fixes were checked on small meshes. Do the 14 reference scenarios, at full size and on three seeds, have a safety violation or a false gone
report under the stricter checker, and what did the fixes cost them? Each of the 42 runs takes a core for about 15 minutes, so they ran on a cluster.

**Answer,** at `4e2dfa0`. 41 runs finished; `thousand` seed 3 was stopped. [Benchmarks](../docs/benchmarks.md) has the marks.

- **False gone reports:** none on `hills` (0.5.0: 3,342 on its own seed) or `implosion` (16, 2, 16). `churn` has 1, 1 and 2 (1, 3, 0).
- **Three violations, of kinds that 0.5.0 did not check.** On `hills` seed 1, a message does not reach one truck in 22 connected minutes. On `morning` seed 3 and `churn` seed 3,
  one radio stays gone at one reader for 8 connected minutes. None is traced.
- **`millbrook` seed 3 ends with 2 deliveries missing,** both at `crew27-4`, of messages from 342 and 402 s before the end. Of their 31 sends, 30 were too weak there and one was lost,
  and no repair followed in time. 0.5.0 had such a wait of 383 s, but not at the end of a run. The same seed delivered everything before the last change to the liveness sets redrew it.

| Worst of the seeds, 0.5.0 and 0.6.0 | Message p99 (s) | Position p95 (s) |
|---|---|---|
| `millbrook` | 32, 29 | 224, 223 |
| `morning` | 52, 54 | 518, **735** |
| `churn` | 56, 65 | 1,161, **1,574** |
| `mayday` | 482, 502 | 926, 990 |
| `implosion` | 41, 52 | |
| `surge` | 199, 234 | 2,089, 2,246 |
| `wide` | 48, 61 | 353, 355 |
| `thousand` | 77, 101 | 1,766, 2,010 |

The staler positions follow from [each relay's own liveness sets](bug-false-gone-on-hills.md). The variant with a quarter of the gain is the next thing to measure on three seeds.
The cause of the slower messages is not isolated.

## The audit

`python -m audit crew --seed N`, one run each on a shared machine. Each release used its own audit, and that of 0.5.0 does not check calls.

| Seed | 0.5.0: deliveries missing | 0.6.0: deliveries missing | Pairs of a call and a reader missing |
|---|---|---|---|
| 1 | 55 | 5 | 4 |
| 2 | 0 | 65 | 2 |
| 3 | 4 | 12 | 2 |

In seed 2, two readers also skipped a wiped sender's message without a gap notice, although other nodes had it. The backlog after the restart of all nodes does not drain
in 10 quiet minutes, in either release. Three runs cannot show whether 0.6.0 is worse.

## Also seen

`sync/row_spread.py` overflows in one medium seed of the fault search, and then computes with NaN. Its effect is not traced.
