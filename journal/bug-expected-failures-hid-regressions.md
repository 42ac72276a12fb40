# Expected failures accepted any failure

Found by a model's design review of 0.5.0. `raises=AssertionError` accepts every assertion, so delivering nothing counted as the known delay. The medium
meshes' test stopped at its first finding, and the reference scenarios never asserted safety.

**Fix.** `tests/support/open_bugs.py`: the mark accepts only `PromiseMissedError`, which a test raises last, after the checker and a bound. Each bound
leaves room for the collisions that any change of the protocol redraws.

| Test of | Promised | Measured | Bound |
|---|---|---|---|
| A burst of direct messages, p99 | 600 s | 897 | 1,300 |
| A backlog behind a radio | 600 s | 560 to 2,260 in six seeds | 2,700 in two of three seeds |
| A restarted crew's backlog | 120 s | 190 | 400 |
| Spent airtime, missing copies | 0 | 21 to 87 | 150, and none at the end |
| One-way repeaters | 120 s | 135 to 164 | 300 |
| A crew's join | 120 s | 40 to 210 | 450 |
| Eight limited repeaters, p50 | 300 s | 441 | 900 |
| The slow modem, p99 | 120 s | 589 | 900 |
| A shutdown after a restart at 1% | 120 s | 880 | 930 |
| Idle radios, telemetry p95 | 60 s | 102 | 160 |
| A long canyon's convergence | 120 s | 116 to 697 | 900 |
| `district`: convergence; the stalest copy | 120 s; 60 s | 273 to 377; 666 | 750; 1,200 |
| Medium meshes, the share that is too slow | 0 | 9 of 20 | 0.7, and no wrong answer |
| `millbrook`, stuck pairs | 0 | 234,029 | 260,000 |
| `implosion`, catch-up p99 | 120 s | 351 | 700 |
| `churn`, false gone reports | 0 | 0, 1, 0 | 3 |

The backlog behind a radio has a long tail. With other random numbers, one seed of three stalled in two of five runs: one message stayed at the bridge
for over 25 minutes, and held back the later ones. That is the same open bug, so its test accepts a stall, and no other violation.

The test of `churn` had no mark, and failed in 0.5.0, whose known issues give up to 3 reports on these seeds. That is its bound.

A live mesh cannot have a strict mark, so the live Millbrook test has none. It waits 420 s for the receipt at the node. Its client's 180 s moved to
`test_receipt_crosses_millbrook_just_after_its_start`, in which the receipt took about 150 s.
