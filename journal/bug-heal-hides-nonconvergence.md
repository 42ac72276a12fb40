# A mesh that never converged was judged `kept`

**Found by:** an independent tester (a model), operations.

**Symptom:** Two connected nodes differed for all 300 s of the final quiet. If a third was healed
after 200 s, or `loss` 1 ended after 1 s, the verdict was "Copies agreed after 0 s of quiet".

**Cause:** A period began at its last heal, so the time before was never judged, and the
[short rest was left out](bug-short-quiet-period-missed.md). Total loss
[disconnects all nodes](bug-total-loss-judged-false-gone.md), but its end was no heal, so nothing was
expected of anyone.

**Fix:** Each heal, and each end of total loss, starts another period, and the earlier ones run on.
The verdict is `kept` only if all converge. The soak judges the last one, as before.

**Wrong guess:** Ending a period at the next heal. A second tester hid a lag behind two heals 100 s
apart, and got `kept` from the time before a heal although copies never agreed after it.

**Not changed:** A connection counts only until it breaks, however briefly. So an outage of 1 ms
every 400 s keeps a gone report from counting as false, unless the reader heard the owner itself.
Partitions do the same. Adding up the connected time instead would demand evidence over links that
never last for one relay turn.

**Test:** `test_late_heal_does_not_hide_the_lag_of_another_node` and
`test_convergence_counts_from_the_end_of_total_loss` in `tests/analysis/test_metrics.py`.
