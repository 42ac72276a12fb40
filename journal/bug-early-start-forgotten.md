# A node that the operator had started stayed off after a resume

**Found by:** an independent tester (a model), operations.

**Symptom:** The scenario starts a node later. The operator started it early, it stored a message,
and the next launch left it stopped.

**Cause:** A resume derived the running nodes from the scenario's events alone.

**Fix:** Such a drill is stored with its mesh time, in `early-starts.json`. It holds until the
scenario next stops the node.

**Options and cost:** Booting each node that has a database would miss the nodes of other machines,
and would skip the scenario's wipes again.

**Test:** `tests/live/test_resumed_scenario.py`,
`test_node_that_a_drill_started_early_boots_until_the_scenario_stops_it`.
