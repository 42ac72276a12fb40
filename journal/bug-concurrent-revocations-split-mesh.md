# Concurrent revocations split a mesh for good, or left a revoked radio the key

- **Found by:** a model tester; the exposed and the returning key were known.
- **Symptom:** Two groups revoked overlapping sets while parted. Three hours after the heal they still had different keys.
- **Cause:** One group announced a revocation whose cell the other held with a later stamp, and so refused. The key came from one revocation alone.
- **Fix:** [Versions merge](merged-roster-changes.md), and the key joins the secrets of enough revocations to exclude every revoked radio.
- **Tests:** `test_groups_that_revoked_overlapping_sets_end_on_one_key`, `test_concurrent_revocations_both_hold_and_the_exposed_key_is_reported` and
  `test_second_revocation_of_a_radio_does_not_bring_the_earlier_key_back` in `tests/field_faults/test_roster.py`.
