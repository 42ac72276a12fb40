# A gone radio came back `alive` with the cells from before it left

**Found by** an independent tester (a model), client record.

**Symptom.** A radio was gone, set "MAYDAY trapped" and a new position, and returned. Until each cell was repaired, readers
showed it as alive and just heard, with "all clear" and the old position.

**Cause.** A reader keeps the shown cells of a gone owner, so that it never goes back. Any evidence made them readable again.

**Fix.** A gone report hides them. As after a boot, each is shown again once it was written, or a full row has vouched for
it, since the timeout. After a shutdown, any cell of a later session counts. That
[hid a dead owner's last cells](bug-withdrawn-gone-hides-status.md), for which earlier proof now counts.

**Cost.** A returning owner, or one that was falsely reported gone, is `catching_up` until its next fix or full row. Its
status and name wait for a full row, which can take many minutes at 640 nodes.

**Test.** `test_gone_owner_returns_without_the_cells_that_it_has_replaced` in tests/protocol/test_cell_restarts.py.
