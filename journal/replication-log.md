# Self-contained records against one log

**Decision.** Every record stands alone. This replaced a design in which an elected sequencer wrote a
log of delta-coded blocks (commit `d84844e`).

| Option | For | Against |
|---|---|---|
| Gossip with a version per owner | No election | A summary grows with the roster. Not built. |
| One log | A block number is the whole summary. A row takes 2.6 to 5 bytes. | A reader cannot decode past a missing block. |
| Records (chosen) | Every reception is useful. The root holds no state that matters. | A row takes 4 to 8 bytes, and the envelope 12 instead of 7. |

## Why the log went

Its medians were good and its tails were not. Readers that fell behind stayed behind, for messages
and liveness too, and their repair took 32 to 40% of all transmit time.

| Worst of the seeds | Log |
|---|---|
| `millbrook`: delivered, message p99, position p95, false gone | 99.3%, 300 s, 845 s, 108,476 |
| `storm`: delivered, avoidable gap notices | 96.3%, 514 |
| `thousand`: delivered, avoidable gap notices | 91.4%, 1,787 |
| `district`: message p99, false gone | 43 s, 94 |
| Fault search | 849 of 10,000 seeds failed |

docs/benchmarks.md has the same figures for records. **Records did not improve positions.** Both
designs move about 2 rows a second on `millbrook`.

## Binding a short record to its session

A session id is 32 bits, as much as the rest of a fix.

| Option | Result |
|---|---|
| An 8-bit tag in each record | 20% larger, and wrong once in 256 restarts. Not built. |
| One checksum of all sessions in a frame | One unknown session spoils the frame. Not built. |
| Proof from tick and age (chosen) | No bits. Sessions do not overlap, so overlapping run times mean one session. |

The first version of the proof lacked an upper bound on the tick, and a review broke it with two
replayed frames. docs/guarantees.md has the limit that remains.

## Failures and wrong guesses

- Every estimate of throughput was too high: 3.1 rows a second for rounds of 7.5 s, against a measured
  0.9 in the first attempt and 1.75 to 1.95 at the end. Headers, messages and collisions take the rest.
- A brief record first needed a base from the last 32 ticks. One missed record then left a reader
  without a base for good: the median reader lacked 20 owners, and telemetry p95 was 2,356 s. With the
  base tick in the record, and more local repair, these were 4 owners and 1,158 s.
- Digests of rows in steady motion always differ. Requests for them collapsed `crew` (message p99
  162 s), so that digest is sent only when the rows are at rest.
- The cold start is still about 1,000 s: 640 complete records of 14 bytes cross the air five times.
