# An earlier write replaced a later one after a lost disk

- **Found by:** the fault search (609777, 712270, 7201874), and model testers.
- **Symptom:** "all clear" replaced a later "need help" at the owner and at every reader. It took a lost disk, and a mesh clock that had paused or was ahead, or a wall clock that had stepped.
- **Cause:** A version had only its stamp, a time of the mesh clock. The owner guessed the rest, and raised the stamp of an earlier boot's write at its latest possible time, before it had heard any other version.
- **Fix:** Each text write has a *write time*: the wall clock, raised above that of the version it replaces. If it differs from the stamp by over 15 s, a receipt with the difference travels with the version.
  An owner keeps its value over a higher version with an earlier write time. A provisional text write gets its earliest possible stamp, and a higher one only when a version arrives without that write's receipt.
- **Options:** A fifth field in each cell changes every stored fingerprint, and so every version that clients hold. A stamp from the wall clock lets one wrong clock move the mesh clock.
  The plain wall time breaks a case that the stamps had right: a restored write from a clock that was an hour ahead would outrank its own successor. Hence the raise.
- **Cost:** about 9 bytes in each send of a text cell, only while its owner's wall clock and the mesh clock differ. Positions and telemetry keep the old rule: rows have no room.
- **Tests:** tests/protocol/test_write_times.py, and the two former expected failures in test_lost_disk_rules.py.

## Still open

A call for help is [safe](calls.md) in all of these. The first four have expected failures in test_write_times.py, and in the first three the owner says `last_known`.

| Case | Cause | What would fix it |
|---|---|---|
| A wiped reader shows the earlier value that a wiped owner has adopted | The owner's rows vouch for it | A mark on the adopted version. Every restarted reader would then withhold a wiped radio's texts until they are set again, so we did not build it |
| Two lost disks wrote within 15 s of each other (seed 9105127: 6.6 s, between two restores) | A later boot dates a provisional write 10 s early, to keep it below its successors. The second restore lost the bound that would have raised it | An exact write time on every version: 9 bytes in each send |
| A backup of a write without a wall clock, more than three such boots old | Its receipt has left the ring of three | Receipts that name the disk, and an unbounded ring |
| A wiped owner's new place takes the cell of one that it has not got back | Readers drop the older version before the owner hears it | A log of displaced places, as for calls |
| Readers keep an earlier status with a higher stamp until its owner is heard again | Only the owner compares write times | |

Where the two disks' wall clocks were both set, and one was wrong, the later wall time wins even if the stamps were right.
In 2,000 random histories with dense disk losses and steps of an hour, the earlier write won in 23 before and in 20 after; 3 of those 20 are new.
The owner shows it as current in 6, and as `last_known` in the others.
Seed 1189 of the season search is such a case: a clear from a wall clock that was 4.5 hours ahead takes the cell from a later call, which stays active in `calls` and `last_known`
(`test_call_keeps_its_cell_over_an_earlier_clear_of_a_leading_wall_clock`). If the owner kept its call instead, an old backup would raise an ended call again.

## An attempt that we did not keep

We let the full row say which text cells are guesses (4 bits in the field of the call hash), and let such a row prove nothing about them.

| Marked | Fixes | Breaks |
|---|---|---|
| Every value that the owner holds as `last_known` | The wiped reader, and the undated backup | After any wipe, a reader that restarts or had reported the owner gone withholds its name, status and places until a client writes them again. 14 of 60 tiny fire-day seeds failed to converge, against 2 without it; the six that we read were for such a cell |
| Only an undated value that has displaced another | The undated backup | That value is usually the later one, and six tests of the write order then lost it at the reader |

Neither fixes the two lost disks within 15 s: the reader has already vouched for that cell, and takes its higher version.
The first is safe, but trades promise 5 after every wipe for promise 1 after a wipe of both the owner and the reader. It needs a reader that knows whether its own disk is old.

For the places we found no fix short of a replicated log. A reader cannot tell an unseen place from one that was deleted before its cell was reused,
and holding a new place back until the owner has caught up would delay every first place and still miss a holder that is away.
