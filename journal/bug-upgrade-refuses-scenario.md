# After the upgrade, `up SCENARIO` refused its own directory

**Found by:** an independent tester (a model), operations.

**Symptom:** With a spreading factor of 9, the command that `dd29bf4` resumed with exited with
"holds a scenario that differs".

**Cause:** That release stored its fixed default sensitivity, and later ones derive another from the
same source.

**Fix:** A source with the derived sensitivity also matches a copy with the earlier default. The
mesh keeps the stored value.

**Test:** `tests/live/test_resumed_scenario.py`,
`test_scenario_matches_a_copy_with_the_default_sensitivity_of_an_earlier_release`.
