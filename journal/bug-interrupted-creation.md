# Resuming an interrupted creation created Millbrook

**Found by:** an independent tester (a model), by reading.

**Symptom:** After an interrupted first `up SCENARIO`, `up` without a scenario filled the directory
with the example.

**Cause:** A directory without `mesh.json` counted as new.

**Fix:** A creation first stores its arguments. Without a scenario, only the same arguments continue
it. A command that ends before it has written anything leaves nothing to go by, so the manual says
to repeat it.

**Test:** `tests/live/test_resumed_scenario.py`,
`test_interrupted_creation_continues_only_with_its_own_scenario`.
