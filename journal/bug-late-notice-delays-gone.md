# A gone report came more than 120 s after a shutdown

**Found by** the fault search (seed 3102208), at 125 s.

**Cause.** A reader that lacked the owner's last name waited 100 s from the notice, and up to 10 s for its next scan. But a
notice in a report has the time of its frame, which can be 29 s after the shutdown began.

**Fix.** The reader waits 80 s. An age in the notice was rejected: a full row leaves few bits of a report.

**Cost.** A last status has 20 s less to arrive before the gone report.

**Test.** `test_notice_at_the_end_of_a_shutdown_is_reported_within_two_minutes_of_its_start` in
tests/protocol/test_cell_restarts.py.
