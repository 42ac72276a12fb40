# A restarted reader gets a late status without its position (open)

**Found by:** an independent tester (a model), of the fixes.

**Symptom:** A reader restarts while it is cut off. A radio moves 660 m, sets MAYDAY and dies. The reader
returns after the gone report. Its page has MAYDAY at the earlier position, with that position's own
fix time (4 of 4; without the restart 0 of 3). 7be78c5 shows neither cell.

**Cause:** Not fully traced. In simulation, with the writes 20, 75, 200 or 600 s after the boot, the
reader holds no position of that owner when it reports the status. With 1,200 s it holds the position,
and does not report it either. A lead for the first case: `list_rows` omits owners that have not been
heard for the gone timeout.

**Fix:** None has been tried.

**Test:** `test_returning_reader_shows_the_last_position[1]` in tests/protocol/test_late_position.py is
an expected failure.
