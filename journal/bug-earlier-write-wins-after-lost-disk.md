# An earlier write replaced a later one after a lost disk

- **Found by:** the fault search (609777, 712270, 7201874), and model testers.
- **Symptom:** "all clear" replaced a later "need help" at the owner and at every reader. It took a lost disk, and a mesh clock that had paused or was ahead, or a wall clock that had stepped.
- **Cause:** A version had only its stamp, a time of the mesh clock. The owner guessed the rest, and raised the stamp of an earlier boot's write at its latest possible time, before it had heard any other version.
- **Fix:** Each text write has a *write time*: the wall clock, raised above that of the version it replaces. If it differs from the stamp by over 15 s, a receipt with the difference travels with the version.
  An owner keeps its value over a higher version with an earlier write time. A provisional text write gets its earliest possible stamp, and a higher one only when a version arrives without that write's receipt.
- **Options:** A fifth field in each cell changes every stored fingerprint, and so every version that clients hold. A stamp from the wall clock lets one wrong clock move the mesh clock.
  The plain wall time breaks a case that the stamps had right: a restored write from a clock that was an hour ahead would outrank its own successor. Hence the raise.
- **Cost:** about 9 bytes in each send of a text cell, only while its owner's wall clock and the mesh clock differ. Positions and telemetry keep the old rule: rows have no room.
- **Still open:** Readers order by stamps, so the earlier status stays until its owner is heard again. A call is [safe without that](calls.md).
- **Tests:** tests/protocol/test_write_times.py, and the two former expected failures in test_lost_disk_rules.py.
