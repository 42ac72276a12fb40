# Unchanged rows kept chains and canyons from converging

**Fixed.** Found by the benchmarks: without any fault, the generated canyon and handheld chain did not converge in 300 s
at `beee6b0`, against 285 and 191 s at `7be78c5`. Only positions and telemetry differed. `7be78c5` has the same
weight for unchanged rows, so other random draws probably made the difference.

## Causes and fixes

1. **A quiet mesh sent almost no sketches.** They needed a half empty turn. But every stationary owner's unchanged full row
   was due, for readers that might have restarted. A turn now needs only the room for its unsent rows. The old rule holds
   for 5 minutes after a relay learns of a new session, or of an owner that returns after the gone timeout.
2. **A changed row could wait for minutes at one hop.** Unchanged rows accumulated lag without limit, and so did
   the skipped versions of a row, which then outranked unsent telemetry for three or four sends. On a single path, both now
   stay below any unsent change.
3. **A relay did not forward what it recovered from a sketch,** nor correct the sketch's sender. It now sends those rows.
4. **A radio that heard seven relays assumed parallel paths,** even if they were its own descendants. Their repeats then
   suppressed its sends, and dozens of nodes never got one owner's last telemetry. Half of them must now be repeaters.

**Wrong guess:** that 1 was the whole cause. With 1, 3 and 4, the mean time on 21 runs of seven meshes stayed at 156 s. With 2,
sketches from a row's first send, and shorter strides, it was 123 s.

## Measurements

Convergence in seconds. Seeds 4 to 6 were not traced; they ran for 2,000 s on a draft of the fix.

| Mesh | Before | After |
|---|---|---|
| The benchmarks' canyon, seeds 31 and 32 | never, never | 239, 194 |
| The benchmarks' chain, seeds 31 and 32 | never, never | 168, 118 |
| That chain, seeds 4 to 6 | 268, 146, 197 | 92, 97, 94 |
| A canyon of 5 hops and 50 radios, seeds 4 to 6 | 252, 161, 80 | 87, 70, 74 |

The chain's telemetry p95 fell from 96 to 77 s. The [long canyon](bug-slow-convergence.md) still misses 120 s, and the
[fault search](bug-slow-convergence-after-faults.md) shows no measurable gain.

**Cost.** On a single path, a restarted reader that still lacks a stationary owner after 5 minutes gets its row later.

**Tests.** `tests/protocol/test_row_repair.py`.
