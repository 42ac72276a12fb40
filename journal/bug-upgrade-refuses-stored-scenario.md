# After the upgrade, a mesh did not resume and its runs did not open

**Found by:** an independent tester (a model), clients.

**Symptom:** With the two-line message `Bring:` / `2 ax,hose,pump,water` in a mesh or run of 5bce3e4, `up`,
`check`, `report` and `trace` exited with 2. So did `up` on a dd29bf4 mesh with a node at 0,0.

**Cause:** The stored copy of the scenario was read with the rules for users' files, which have since
come to refuse ditto marks and to skip the position 0,0.

**Fix:** `load_written_scenario` applies neither rule, and `up` uses it for the stored copy. Its
comparison with SCENARIO ignores waypoints at 0,0, which a second tester showed to be necessary.

**Cost:** Ditto marks in a stored copy that someone has edited are not detected.

**Test:** `test_stored_scenario_opens_although_later_input_rules_refuse_it` in
tests/live/test_resumed_scenario.py.
