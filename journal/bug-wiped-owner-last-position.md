# A wiped radio's last position stays behind an older one

**Found by** the random search of tests/protocol/test_last_cells_search.py, seed 0.

**Symptom.** A radio is wiped, sets a position and stops within seconds. Readers keep the position from before the wipe. One that
has shown the new position lists the old one as unverified.

**Cause.** A position's stamp is a tick of the mesh clock, which starts from 0 on an empty disk. Only the owner can raise the stamp,
and it did not once it had begun to stop.

**Fix.** An owner that raises its epoch during its shutdown first restamps its cells, so its new notice has them.

**Open.** If it never hears the mesh again, the lower stamp stays. A reader cannot prefer the later session, which may have
republished the position of a restored disk. The status is not affected, since its stamp is the wall clock. The search does not
require such a position.

For a reader that was off, no fix is possible without a wall clock in each position. Let session A have a position with a high stamp, and the first session B of
another disk a low one. "A, wipe, B" and "B, wipe, A" give that reader the same entries, and A's position is the later in the second.
A reader that was running could prove the order by the notice's age, if B is a first session. That was not tried: it needs an order beside the stamps, on
disk too. In 30 simulated runs in which a radio in range was wiped, set a position and stopped 0.1 to 5 s later, it rejoined and the reader showed that position.

**Test.** `test_last_position_of_a_wiped_owner_reaches_its_reader` in tests/protocol/test_late_position.py. Its case without a
rejoin is an expected failure.

**Closed by the new core.** A wiped radio that hears no mesh clock starts from its wall clock, so its position outranks the earlier one. With neither clock the order is unprovable, and no test covers that.
The test is `test_last_position_of_a_wiped_owner_reaches_its_reader` in tests/protocol/test_late_position.py.
