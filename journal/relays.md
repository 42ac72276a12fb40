# Relay passes: parity against resending

**Decision.** Relays repeat a frame together once. A second set repeats only what no later update
replaces: messages, notices, first rows and texts. Parity won while there was a log, because a reader
needed every block. With self-contained records a missed position is replaced by the next one, and
parity went with the log. The tables below are from the log.

With records, the root reaches 360 to 470 of 640 nodes, depending on which repeater is elected, and
each pass about 440. The election rewards good links to other repeaters, which predicts the reach to
radios only roughly (correlation 0.92, but the top four differ by 100 readers).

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
| Parity in pass 2 | 639. |
| Parity and messages in turn (`alternate`) | No more rows (about 460 in 300 s), more misses. |
| Parity over blocks of similar size only | 205 readers needed a snapshot. |

Wrong guess: letting any neighbour answer a request gave 4 to 8 replies each, so a request names its
server. Open: snapshots reach a lone vehicle slowly, and a crew in a coverage hole stays behind.
