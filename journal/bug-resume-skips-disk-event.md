# A resume skipped the scenario's `wipe`

**Found by:** an independent tester (a model), backups.

**Symptom:** A node that the scenario had crashed kept its database after the later `wipe`, and
nothing was logged.

**Cause:** A resume booted every node, and a running node ignored `wipe` and `restore`.

**Fix:** A node that the scenario has stopped stays stopped if a later event starts, wipes or
restores it. If a drill has started it, the skipped event is logged.

**Test:** `tests/live/test_resumed_scenario.py`,
`test_crashed_node_waits_for_its_wipe_and_start_after_a_resume` and
`test_wipe_of_a_node_that_a_drill_has_started_is_logged`.
