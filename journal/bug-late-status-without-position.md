# A restarted reader got a late status without its position

**Found by:** an independent tester (a model), of the fixes.

**Symptom:** A reader restarts while it is cut off. A radio moves 660 m, sets MAYDAY and dies. The reader
returns after the gone report. Its page has MAYDAY at the earlier position, with that position's own
fix time (4 of 4; without the restart 0 of 3). 7be78c5 shows neither cell.

**Cause:** After the gone timeout, only an idle relay's sketch carried the position. Its arrival started no report, and
its time was bounded by the evidence that the reader had at that moment, before the status brought more.

**Fix:** The position is [an entry](bug-restarted-holder-omits-position.md). Whenever a cell or evidence of a gone owner
arrives, the reader dates the position again and reports what it can prove. It lists the rest as
[unverified](bug-last-status-not-shown.md).

**Test:** `test_returning_reader_shows_the_last_position` in tests/protocol/test_late_position.py.
