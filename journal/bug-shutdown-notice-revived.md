# A restart revived an old shutdown notice, and a clock jump withdrew a true one

**Found by** model testers on a live mesh, and by the fault search (seed 8200764).

**Symptom.** A radio with a set position stopped cleanly, booted again and went out of range. A reader that then restarted
reported it as shut down. In the other direction, a reader that restarted after the mesh clock had jumped by 3 minutes showed a
stopped radio as `catching_up`, and later as gone without a notice.

**Cause.** A notice was cancelled by a later cell, which such a radio never writes, or by evidence from 35 s after the notice.
Evidence is only in memory. And after a restart the notice's time was read from its stamp, which is too early by each later jump.

**Fix** (`core/ends.py`).
- A boot that has written no cell after 30 s replaces its notice by an `END` without a value, which spreads like any cell.
- A reader stores that it has seen evidence from after an upper bound of the notice's time. Without an age, that bound is the
  notice's arrival. Evidence between the two bounds neither starts a report nor withdraws one.
- A notice from before the reader's boot needs a catch-up time *in* contact. It was counted from the first contact.

**Rejected, without a measurement.** Every boot could cancel its notice at once, but 600 radios that are switched on together would
need 600 windows, although their first fixes do the same. Any reader could derive the cancellation from its evidence. One wrong
guess would then spread to all, and each difference between the readers would call for repair.

**Cost.** One bit in a notice, and one short cell for each boot of a radio without fixes. Record format 8.

**Tests.** The first five of tests/protocol/test_shutdown_notices.py.
