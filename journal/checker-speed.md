# The cost of the history and the checker

## Problem

A Millbrook hour in which the protocol keeps up shows about 30 million copies to readers, and its
staleness figures cover 440 million samples (640 x 639 pairs, 360 times, 3 cell kinds). Recording
and checking count toward the run's wall time, and the fault search repeats them for thousands of
tiny runs. At 1 µs a sample, a plain loop would take longer than the simulation.

Figures are from `benchmarks/checker_speed.py` (32.3 million copies) on a 32-core AMD EPYC that
other jobs were loading, unless they say otherwise. Options marked "estimated" were not built.

## Recording

| Option | Result |
|---|---|
| A Parquet writer in each node process | Not built: Arrow's buffers and threads in 1,000 processes. |
| Interning copies to ids | Not built. It needs one shared table, and a node process sees each version once. |
| `struct.pack` over each batch, converted after the run | Chosen. 0.34 µs a row in batches of 100, 0.42 µs in batches of 10, 1.4 µs alone. It costs 1 GB of temporary files. |

The conversion looks up each packed row in a direct-mapped hash table in NumPy and verifies all its
bytes: about 45 ns a row. The result is 67 MB of Parquet, about 2 bytes a row, because a row is a
delta-coded time and version id. With 16 slots a version, the 3% of rows that collided and took a
dictionary cost about as much as all the others, so it has 64.

## Staleness

A sample's value depends only on the shown version and the time. Each reader yields runs of
(version, first sample, last sample), and the runs of all readers are summed into a count for each
(version, sample). Percentiles stay exact, and memory does not grow with the number of readers.
Only each reader's own p95 needs its samples expanded. A dense table of versions by samples would
be simpler, but it is quadratic in the duration: an estimated 2 GB for `district` at ten times its
length.

## Connectivity

A full link matrix for each second would take 26 s for 640 nodes (5.4 ms a matrix).
A 10 s step would miss short breaks, and "unbroken" is part of four definitions. Instead each node
tries four random strong links over a window of seconds. Those that hold join nearly everything, and
only the pairs still apart are evaluated at each second. This takes 1.4 s, and a test compares it
with the full matrix. The links are random because a node's strongest links all lead into its own
crew.

## Parallelism

Wrong guess: NumPy and Arrow release the interpreter lock, so threads would do. They did not. A
reader takes some hundred short calls, and allocator settings changed nothing.

| Phase, two runs each | 1 core | 3 threads | 3 forked processes |
|---|---|---|---|
| Conversion | 7.1 to 10.6 s | 7.2, 8.3 s | 4.7, 5.6 s |
| Pass over the readers | 7.8 to 10.7 s | 8.0, 7.7 s | 4.0, 3.7 s |

Processes were chosen, and the copies table became one file for each 32 readers so that they also
write it. Still serial: converting events (4.5 µs each), connectivity, the owner and message
checks, and the final percentiles.

## Small runs

Six nodes and 1,900 s with 68 fault periods take about 30 ms to convert and 64 ms to check, with no
dominant cost. Over 30 seeds of the fault search that was 4% of the time, so it was left there.

## Real histories

In-process `millbrook` runs of the `cells` protocol, on one loaded core. Neither kept up, so neither
has the copy count that the synthetic history covers.

| Run | Copies | False gone reports | Conversion | Check | Whole command |
|---|---|---|---|---|---|
| Untuned rounds, 4,800 s | 2.3 million | 613,000 | 13.3 s | 13.8 s | 459 s |
| Rounds with parity, `--duration 2100` | 3.2 million | 31,000 | 2.8 s | 7.0 s | 167 s |

Events, not copies, set the cost of the first. Its 13 s of conversion is three times what as many
synthetic events take, and the difference was not traced.
