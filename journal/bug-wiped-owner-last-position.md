# A wiped radio's last position stays behind an older one (open in part)

**Found by** the random search of tests/protocol/test_last_cells_search.py, seed 0.

**Symptom.** A radio is wiped, sets a position and stops within seconds. Readers keep the position from before the wipe. One that
has shown the new position lists the old one as unverified.

**Cause.** A position's stamp is a tick of the mesh clock, which starts from 0 on an empty disk. Only the owner can raise the stamp,
and it did not once it had begun to stop.

**Fix.** An owner that raises its epoch during its shutdown first restamps its cells, so its new notice has them.

**Open.** If it never hears the mesh again, the lower stamp stays. A reader cannot prefer the later session, which may have
republished the position of a restored disk. The status is not affected, since its stamp is the wall clock. The search does not
require such a position.

**Test.** `test_last_position_of_a_wiped_owner_reaches_its_reader` in tests/protocol/test_late_position.py. Its case without a
rejoin is an expected failure.
