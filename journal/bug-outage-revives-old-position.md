# After all nodes were off, an older position replaced a later one

**Found by** an independent tester (a model) of the fix for [writes before a rejoin](bug-write-lost-before-rejoin.md).

**Symptom.** A restored owner set a position out of range. After the whole mesh had been off for 10 minutes, it adopted
the older position of its lost disk. After a wipe, no node showed any position.

**Cause.** The owner converted the returned write's stamp to wall time with the present offset of the mesh clock. That
clock stands still while all nodes are off, so the write seemed later by the length of the outage.

**Fix.** A reader stores that offset with each shown cell, and returns the write with the amount by which it has grown.
The offset itself was rejected: it would add the difference between two nodes' wall clocks.

**Cost.** 5 bytes on disk for each shown cell, and at least one bit in a returned write.

**Limit.** A reader without a wall clock, or one that first showed the cell after the outage, reports no pause. If its
copy reaches the owner first, the old result remains. A reader whose wall clock was set forward reports too long a one.

**Tests.** `test_outage_of_all_nodes_does_not_favour_the_earlier_position` in tests/protocol/test_write_order.py. Its
cases with clockless readers are expected failures.
