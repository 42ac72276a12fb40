# After all nodes were off, an older position replaced a later one

**Found by** an independent tester (a model) of the fix for [writes before a rejoin](bug-write-lost-before-rejoin.md).

**Symptom.** A restored owner set a position out of range. After the whole mesh had been off for 10 minutes, it adopted
the older position of its lost disk. After a wipe, no node showed any position.

**Cause.** The owner converted the returned write's stamp to wall time with the present offset of the mesh clock. That
clock stands still while all nodes are off, so the write seemed later by the length of the outage.

**Fix.** A reader stores that offset with each shown cell. It returns the write with the offset, and with the amount by which it
has grown. That gives the owner two estimates, and the clocks decide only if both agree:

| Estimate | Wrong if |
|---|---|
| The owner's present offset, less the growth | The mesh clock has jumped, or stood still, since the write was returned |
| The reader's stored offset | The two nodes' wall clocks differ |

A reader without a wall clock gives no offset, and the clocks then never make the owner adopt its write.

**Wrong guess:** that the growth alone would do. A returned write is stored, and can wait through another outage.

**Cost.** 5 bytes on disk for each shown cell, and as many in a returned write. A reader's wrong clock can leave a cell undecided
until its next write.

**Open.** If the readers have no wall clock, a wiped owner's position stays undecided in the same way: no node shows one. "Write,
snapshot, wipe, write, restore" without an outage gives the owner the same disk and frames, and there the returned write is the later.

**Tests.** In tests/protocol/test_write_order.py, `test_clock_change_after_a_write_was_returned_does_not_decide_its_order` and
`test_outage_of_all_nodes_does_not_favour_the_earlier_position`. Its case of a wipe with clockless readers is an expected failure.

**Closed by the new core.** The owner dates a write that no contact followed by its wall clock, and every node shows the later one.
The test is `test_outage_of_all_nodes_does_not_favour_the_earlier_position` in tests/protocol/test_write_order.py.
