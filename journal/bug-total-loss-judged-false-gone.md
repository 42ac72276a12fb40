# The checker called required gone reports false during a total outage

**Found by:** independent tester (a model), files and planning

**Symptom:** With `loss` at 1 for 20 minutes, all 30 gone reports counted as `false_gone`, and the
run exited 1. Without them, it would have counted `late_gone`, so no protocol could pass.

**Cause:** The true links ignored `loss_probability`, so nodes that could receive nothing counted as
connected.

**Fix:** Time in which `loss_probability` is exactly 1 does not count as connected time. At any lower
value nothing changes. A report within 14.5 minutes of an accepted frame is still false.

**Wrong guess:** Treating it as a partition of every node
[excused too much](bug-short-outage-excuses-violations.md).

**Options and cost:** A threshold below 1 would excuse reports under the loss that the protocol must
survive, so there is none. The fault search never sets a loss of 1.

**Test:** tests/analysis/test_total_loss.py, which also holds the cases that must still be
violations.
