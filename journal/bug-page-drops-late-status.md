# The page discarded a streamed late status

**Found by:** an independent tester (a model), of the fixes.

**Symptom:** The web gateway was paused while its node streamed a late MAYDAY and restarted. The page
kept the earlier status (2 of 2).

**Cause:** Late cells reached the log only after a further request to the node, which failed.

**Fix:** They are logged like every streamed cell: without a request, if no poll has a newer version.

**Cost:** None.

**Test:** `test_log_keeps_a_late_status_when_the_node_dies` in tests/gateways/test_web_server.py.
