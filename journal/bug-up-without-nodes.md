# `up` reported success although no node booted

**Found by:** an independent tester (a model), operations.

**Symptom:** With a data directory of 600 characters it printed "is up: 0 of 4 nodes running".

**Cause:** SQLite opens no path of over 504 bytes, and `up` ignored the results of the boots.

**Fix:** A longer path is refused before anything is written. On one machine, `up` exits with the
first cause if every boot fails.

**Test:** `tests/live/test_resumed_scenario.py`,
`test_path_is_refused_only_beyond_the_limit_of_sqlite` and `test_launch_fails_if_no_node_boots`.
