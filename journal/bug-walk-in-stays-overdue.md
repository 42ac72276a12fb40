# An unlisted walk-in never became gone

**Found by:** an independent tester (a model), as a lead.

**Symptom:** A walk-in that the node no longer listed stayed "Overdue" on the page.

**Cause:** Only a view from the node could mark a radio as gone.

**Fix:** An unlisted radio is gone once both its logged silence and the node's uptime reach 15
minutes. The log alone is no proof, because the gateway may have been off.

**Cost:** Each restart of the node restarts that wait.

**Test:** `test_unlisted_walk_in_is_gone_after_the_timeout` in
tests/gateways/test_web_log_recovery.py.
