"""The seeded fault search: random meshes under random faults, checked in process.

Size class  Seeds  Nodes      Faults   They last
tiny        80%    3 to 12    1 to 14  200 s to 30 min
small       5%     13 to 29   3 to 25  5 to 25 min
medium      9%     30 to 80   5 to 40  5 to 25 min
large       4.5%   81 to 320  5 to 40  5 to 25 min
long        1.5%   3 to 5     1 to 14  1 to 10 h, with one long absence

The mesh has one of the generator's four shapes, with 10 to 400 messages an hour. Some nodes are
walk-ins, and some have the longest name and channel list.

After the faults, the channel and the disks are restored and every node that was not destroyed runs
for 310 s. In half of the cases periodic writes stop at once, so that they cannot hide a missing
repair. In a quarter, one more partition lasts until the final quiet starts.

The faults:

- `crash_node`, `crash_group`, `shut_down_node`, `pause_node`, `destroy_node`: Stop one node,
  several or all, shortly after a write. A destroyed node never returns.
- `crash_after_acknowledgement`: Crashes or wipes a sender, and restarts other nodes, within 0.1 s
  of an acknowledgement.
- `crash_at_disk_operation`: Loses power just before or after one of the next five disk operations,
  those of a boot included.
- `loop_boots`, `fill_disk`: Up to 40 short boots; syncs that fail while the node is restarted.
- `wipe_disk`, `restore_disk`: An empty disk; an older disk, up to twice.
- `step_clock`, `unset_clock`: Steps of up to 60 years in either direction; boots in 1970. Both
  also with wipes.
- `partition_group`, `block_one_way_links`, `raise_loss`, `stop_periodic_writes`: Up to 25 minutes
  each. Loss is up to 50%.
- `restart_in_isolation`: An owner restarts wiped, clockless and partitioned at once.
- `carry_old_copies`: One node alternates between two partitions, while nodes in both write and
  restart.
- `wrap_counter`: While a reader is away, or the owner is cut off, the owner's messages, cell
  writes or boots advance by about a power of two, up to 256.
- `hide_message`: A message stays with one absent holder, and its sender is wiped.
- `leave_for_long`: A node is away for most of the run, so that time-based counters wrap.
- `write_cell_burst`: Status and name writes as little as 11 ms apart, from empty to the size
  limit.
- `inject_corrupt_frames`: Random, bit-flipped, truncated, extended and spliced frames.
- `replay_frames`: Frames that the node has received since its boot, or earlier ones of the same
  sender; in a quarter of the cases, any frame.

What fails a seed:

- Any safety violation, false gone report or late gone report of the checker.
- Convergence later than 120 s into the final quiet, at any size. The kind is
  `backlog_exceeds_channel` if one reader's missing messages need more airtime than that, at their
  compressed size plus 7 bytes each, in full frames without loss.
- A corrupt frame that is accepted or that changes any copy or age.
- A replay that is accepted although it is detectable. For 15.5 minutes after an undetectable one
  is accepted, old values and late gone reports of its sender do not count. After a second one on
  the same link, that extends to all owners. Every other check still counts.
- An exception, or more than 600 s of CPU time.
"""
