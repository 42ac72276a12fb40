# Relay passes: parity against resending

**Decision.** Relays repeat the block together once, then send parity over recent blocks
(`second_pass=parity`). One parity frame repairs a different block at each reader.

Share of readers that miss a block, in an offline model of `millbrook`:

| Downlink | Miss |
|---|---|
| The sequencer alone | 27% |
| One relay pass | 5 to 6% |
| One pass, then repair from a named neighbour | 1.3 to 1.8% |
| Two passes | 1.5 to 1.8% |
| Two passes, then repair | 0.25% |

In the simulator, one seed of `millbrook`, nodes of 640 with a complete log at 1,500 s:

| Option | Result |
|---|---|
| Requests and replies, no parity | 330. Lone vehicles fall behind for good. |
| One pass, repair every second round | 394, and unstable. |
| Parity in pass 2 (chosen) | 639. |
| Parity and messages in turn (`alternate`) | No more rows (about 460 in 300 s), more misses. |
| Parity over blocks of similar size only | 205 readers needed a snapshot. |

Wrong guess: letting any neighbour answer a request gave 4 to 8 replies each, so a request names its
server. Open: snapshots reach a lone vehicle slowly, and a crew in a coverage hole stays behind.
