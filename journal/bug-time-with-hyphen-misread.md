# The time `10-05` was read as 10:00 at UTC-5

**Found by:** an independent tester (a model), operations.

**Symptom:** Such a position log loaded without a warning, with hours between points that were
minutes apart.

**Cause:** `datetime.fromisoformat` takes an offset directly after the hour.

**Fix:** That form is refused.

**Options and cost:** Reading it as 10:05 would be a guess. An hour with an offset must be written
`10:00-05`.

**Test:** `test_offset_directly_after_the_hour_is_refused` in
`tests/scenario/test_misread_input.py`.
