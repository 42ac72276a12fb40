# A restarted reader hid a new position for good, or showed an older one

**Found by** an independent tester (a model), cells, and by the fault search (seeds 923539, 924123 and 924352).

**How it showed.** Readers that had restarted showed a wiped or restored owner as alive with no position, although the
owner's write was acknowledged. After a reader's crash, a restored owner's older position could replace one that the
reader had shown.

**Cause.** A reader stored only the tick of a shown position or telemetry, and only with the next sync. A crash lost the
tick. If it survived, it blocked lower stamps, but the reader had no value to return to the owner, which therefore never
raised its stamp.

**Fix.** A reader syncs each row cell with its value before it shows it, in a circular log of 32 records
(`cells/shown_rows.py`), and returns it to an owner that lacks it. The ticks that an earlier release stored still
apply.

| Option | Result |
|---|---|
| Two deferred records for each owner | Fixes the hidden position, but a crash still loses the record |
| A sync before a client's read | A read would have to write, and the simulator has no reads |
| **One sync for each frame that shows a new cell** | Fixes both |

**Cost.** Up to one more sync for each received frame.

**A tick from `5bce3e4` has no value**, so it still hid the position of an owner that was wiped across the upgrade. An independent
tester (a model), operations, found that. The reader now returns the bare stamp. The owner raises its own above it if a client made
that write under record format 4 or later. A restored position from before the upgrade stays hidden until the next write: it is older than one
that the reader has shown, and no node has that one.

**Tests.** `tests/protocol/test_shown_rows.py`, `test_restarted_readers_show_the_position_of_a_wiped_owner`.
`test_restarted_reader_shows_no_telemetry_from_an_older_disk` expected no value, which was the bug. It now expects the
later value.
