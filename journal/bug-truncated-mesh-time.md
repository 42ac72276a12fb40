# A truncated `mesh-time` made the scenario play twice

**Found by:** an independent tester (a model), operations.

**Symptom:** The mesh resumed from time 0, and delivered the scenario's messages again.

**Cause:** Any prefix of the zero-padded number is a number. A node's `commit-count` had the same
mistake, and then hid the loss of the database's log.

**Fix:** Both must end with their line break. Otherwise `up` refuses to resume, and a node rebuilds its
database as for any damage.

**Test:** `test_truncated_mesh_time_is_refused` in `tests/live/test_resumed_scenario.py`, and
`test_truncated_commit_count_does_not_hide_a_truncated_log` in `tests/storage/test_recovery_log.py`.
