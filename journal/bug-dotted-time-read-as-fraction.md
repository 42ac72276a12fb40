# The time `10.45` was read as 10:00:00.45

**Found by:** independent tester (a model), files and planning

**Symptom:** Two waypoints 30 minutes apart became 0.3 s apart.

**Cause:** `datetime.fromisoformat` takes a fraction after the hour or the minute as a fraction of a
second.

**Fix:** A fraction is accepted only after the seconds.

**Options and cost:** `10.45` is not read as 10:45, because in ISO 8601 it means 10:27.

**Test:** `test_fraction_before_the_seconds_is_refused` in tests/scenario/test_misread_input.py.
