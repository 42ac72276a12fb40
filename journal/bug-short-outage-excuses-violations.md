# A total loss of 1 ms excused violations

**Found by:** an independent tester (a model), operations. No release has this bug.

**Symptom:** Under `loss` 0.9999, three outages of 1 ms turned 12 false gone reports into `kept` and
exit status 0. One such outage in a quiet period gave "Copies agreed after 30 s" although they never did.

**Cause:** The [first fix for total loss](bug-total-loss-judged-false-gone.md) made it a partition
of every node, which restarted every count of unbroken connection. The same outage also excused stuck
copies, late shutdown notices, undelivered messages, staleness samples and losses without a gap notice.

**Fix:** Connectivity ignores loss again, as in `5bce3e4`. An outage subtracts only its own duration
from the time that a check requires. A gap notice is unavoidable only during one. The case above
gives the same 12 reports as `5bce3e4`.

**Options and cost:** Delays, delivery and staleness get no allowance, as in `5bce3e4`, so a long
outage gives `missed`. So does a quiet period in which an outage leaves too little time to converge.
Leaving out the samples within an outage would let 1 ms remove a sample that stands for 10 s.

**Test:** `tests/analysis/test_total_loss.py`; 13 of its cases failed before the fix.
