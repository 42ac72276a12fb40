# One log, written by an elected sequencer

**Decision.** One node writes a log of blocks. A block holds rows (all cells of one owner) as deltas
against the log itself, and messages. Readers repair missing blocks by parity, request or snapshot.

| Option | For | Against |
|---|---|---|
| Gossip with a version per owner | No election | A summary grows with the roster, and a delta needs a base that each reader may lack. Not built. |
| One log (chosen) | A block number is the whole summary. Every reader has the same delta base. | A reader cannot decode past a missing block. Election and handover are new ways to fail. |

A row's tick (30 s of uptime) is both its version and its evidence of life, so a heartbeat is a row
in which nothing else changed. Rows measured about 2.6 bytes in `district` and 5 bytes in
`millbrook`, where they are staler. A first row takes 16.5 bytes.

## Failures and wrong guesses

- The first estimate was 27 to 42 rows per round. The measurement was 11 to 25.
- Cold start was not in the estimate. Whole rows pass three times at about 0.7 rows per second, so
  `millbrook` needs about 1,200 s to list everybody. That dominates its staleness percentiles.
- A deputy that took over after 1.5 silent rounds did so after ordinary losses. It now waits 2.5.
- A new sequencer has to learn every collector again, so polled meshes hand over only for a clear gain.
- After a long pause and a missed handover, radios started up to 8 competing logs in a mesh of 260.
  Open. A candidate is to forbid a takeover by a radio that hears three repeaters.
