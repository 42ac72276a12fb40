# The gate's baselines after the last fixes

Means of the three seeds of `make gate`:

| Code | Message delay p99 | Position staleness p95 |
|---|---|---|
| The earlier baselines | 53 s | 283 s |
| With the fixes to access, bursts and reset notices | 47 s | 289 s |
| And those to digests, liveness sets, last positions, backlogs and gap notices | 50 s | 332 s |

The last row is the new baseline. All of its 43 s of staleness come from the [digest of changed mail](bug-last-message-is-not-advertised.md): without only that, the
same code gives 47 s and 289 s.

Release 0.4.0 lowers both baselines to its own means, which `benchmarks/millbrook_gate.py` has.
