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
- `recovery`: 390 + 0.9 a node. SIGKILL of the launcher, which ends every node; a new launch; for
  the last 180 s, a partition of the western third.
- `quiet`: 480. The heal, and no more writes.

The promises, with their findings. tests/audit shows each on a doctored record.

- 1. No version that its owner stored earlier, across the reader's restarts with any disk:
  `older_version_shown`.
- A cell's epoch and sequence do not decrease, as the client API states:
  `version_number_decreased`.
- 1. Only values that the owner wrote, one for each version: `unwritten_value`,
  `version_with_two_values`.
- 1. No value displaces one that a client wrote later, across the reader's restarts too:
  `earlier_write_shown`; at the owner itself, `own_earlier_write_shown`.
- 1. A cell stays readable until its owner is gone: `cell_disappeared`.
- 1. A cell that is no longer readable is in `last_known`, with a written value and a true age:
  `last_known_withheld`, `unwritten_value`, `age_understated`.
- A write stores what was asked for, a position within 20 m: `write_not_stored`.
- 2. Confirmed cells, sent messages and their states survive a crash: `confirmed_write_lost`,
  `sent_message_lost`.
- 2. An acknowledgement means a second holder; the message outlives its sender's disk:
  `acknowledged_in_isolation`, `acknowledged_message_lost`.
- 2. `delivered` means that the recipient has it: `receipt_without_delivery`.
- 3. Messages arrive unaltered, at their recipients, once and in order: `message_not_sent`,
  `message_misdelivered`, `message_duplicated`, `message_reordered`.
- 3. No silent loss, and no gap notice within the ring: `silent_loss`, `gap_within_ring`.
- 3. The ring holds 128 messages and never drops a pending one: `send_refused_early`,
  `pending_message_evicted`.
- 3. A message after its gap notice or a later one is marked late; its delay is an upper bound:
  `late_mark_missing`, `delay_understated`.
- 3. Only a lost disk causes a reset notice, and only a full ring an expiry:
  `reset_without_disk_loss`, `expired_within_ring`.
- 5. A clean stop shows the last status first, or says that it is missing until it arrives:
  `last_write_not_shown`, `last_write_never_arrived`; without failing the run,
  `last_write_announced_missing`.
- 5. A gone owner stays gone across the reader's restart: `gone_forgotten`.
- 3. The inbox is durable, and its ordinals are consecutive and its cursors increase:
  `inbox_entry_lost`, `inbox_cursor_skipped`.
- 5. An owner is gone after 15 minutes of silence, at a reader that is catching up too, and its
  cells are unreadable: `late_gone`, `unreadable_cell_shown`.
- 5. A clean stop is known within 120 s, and lasts until the next start: `late_shutdown_notice`,
  `ended_session_shown`.
- 5. An owner that has been present for 8 minutes is not gone: `false_gone`.
- 5. Ages are upper bounds: `age_understated`, `last_heard_understated`.
- A node runs until it is stopped: `unexpected_exit`.
- Timing, 4. In `steady`, each copy is at most 60 s stale: `stale_copy`.
- Timing, 5. Copies and messages converge within 120 s of quiet: `late_convergence`,
  `not_converged`.

A delivery that is marked late after its gap notice is not a reordering. A message that is
overtaken across a wipe or restore of its sender counts as `reordered_across_disk_loss`, which does
not change the exit status, only if a reset notice preceded the overtaking message. If the reader
knew no earlier message and the sender's disk lacked the overtaken one, the notice need only
precede that one. It must still arrive if it was acknowledged and the reader keeps its disk.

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
  holder. It counts the first as a safety finding, and the second as `not_converged` while the
  sender has its disk.
"""
