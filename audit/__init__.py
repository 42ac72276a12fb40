"""A black-box audit of a live mesh. See docs/testing.md.

It takes the scenario's nodes and tracks, and makes every write itself: positions every 30 s,
telemetry every 120 s, statuses, names, and 140 (`crew`) to 500 (`millbrook`) messages an hour. It
follows every node's inbox and writes. On up to 32 nodes, those that fail among them, it also
follows every copy, by subscription and by polling. At the end it polls all nodes.

The phases, with their mesh seconds:

- Startup: 300 + 0.9 a node. All nodes boot at once.
- `steady`: 240. No fault.
- `faults`: 1,050. Overlapping, each next to a write: SIGKILL, SIGSTOP, clean stops, wipes, wipes
  in isolation, restores, partitions, restarts of repeaters and of the channel process. One radio
  is destroyed with its disk right after an acknowledgement, and one stops for good. One fills its
  ring in isolation and overflows it while the recipient is away.
- `peak`: Two bursts of a confirmed order, replies and calls for help. The channel process is killed
  in the first, and the launcher in the second.
- `recovery`: A new launch; for the last 180 s, a partition of the western third.
- `quiet`: 600. The heal, and no more writes.

journal/release-check.md maps each promise to its findings, and tests/audit shows each finding on a
doctored record.

A delivery that is marked late after its gap notice is not a reordering. A message that is
overtaken across a wipe or restore of its sender counts as `reordered_across_disk_loss`, which does
not change the exit status, only if a reset notice preceded the overtaking message. If the reader
knew no earlier message, and the sender's disk lacked the overtaken one and had got no status back,
the notice need only precede that one. It must still arrive if it was acknowledged and the reader
keeps its disk. A reader that loses its disk must get its messages again.

The checks excuse three more cases:

- A skipped message arrives in a later boot of the reader, with the same disk: It is then judged as
  out of order, which fails the run unless a notice preceded it.
- An acknowledged message to a channel with no other subscriber reaches no inbox: No client could
  be shown it. Its second holder is therefore not checked.
- A send to a walk-in is refused: Only until the sender has once sent to that walk-in from the same
  disk.

What it cannot see:

- Radio links. It treats all running nodes of the main partition as connected, and under `--speed`
  a busy machine loses frames, so its timing figures are pessimistic.
- Whether a gap notice within the ring, or a last message that never arrives, had a reachable
  holder. It counts both as safety findings, and a message that is still pending as
  `not_converged`.
"""
