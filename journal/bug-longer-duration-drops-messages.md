# A longer `--duration` dropped the messages after the file's `duration_s`

**Found by:** independent tester (a model), files and planning

**Symptom:** With `duration_s = 1200` and `--duration 2400`, 1 of 3 messages was sent, and the run
reported 100% delivered. `generate --duration-s` lost them too. `--duration 0.5` simulated the run
and then exited 2.

**Cause:** The loader truncated at the file's value before the option applied. The option also had a
wider range than the key.

**Fix:** `load_scenario` takes the duration, and the option has the key's range. Events after the
end of the run, which were accepted in silence, get a warning.

**Test:** `test_longer_duration_keeps_the_later_writes` and the two tests after it in
tests/scenario/test_edited_scenarios.py.
