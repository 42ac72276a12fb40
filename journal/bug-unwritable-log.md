# An unwritable log prevented every restart

**Found by:** an independent tester (a model), backups.

**Symptom:** With standard error on a full disk or a closed pipe, `cellmesh start` failed, and a
dead channel ended the mesh.

**Cause:** The flush before each fork raised the error of an earlier log line.

**Fix:** The flush ignores that error.

**Test:** `tests/live/test_resource_faults.py`,
`test_node_and_channel_restart_while_the_log_is_unwritable`.
