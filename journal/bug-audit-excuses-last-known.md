# The audit excused `last_known` after any lost disk

- **Found by:** a review (a model) of the checks that had changed since 0.5.0.
- **Symptom:** Once an owner had lost a disk, at any time of the run, the audit accepted each of its cells as `last_known`, also one that a client had written since. Any active call excused a missing emergency.
- **Cause:** The exemptions asked only whether the owner had lost a disk.
- **Fix:** A cell is excused only while a lost disk follows its last confirmed write. Only a call from before a lost disk withholds the emergency, and at the owner only until a write of its present boot. No reader may withhold an active call as a guess.
- **What it had hidden:** In one of five earlier records of 0.6.0, [a clear left a lost disk's call active](bug-clear-misses-lost-calls.md). The other four have no new finding.
- **Option, not built:** The product could show each guess as current, as 0.5.0 did. A wiped reader then [goes back to an earlier status](bug-earlier-write-wins-after-lost-disk.md#guesses-at-readers).
- **Cost:** none.
- **Tests:** in tests/audit/test_fire_day_checks.py, `test_wiped_owner_may_list_a_status_as_last_known_until_it_writes_it`, `test_only_an_uncleared_call_of_a_lost_disk_withholds_the_emergency` and `test_reader_may_move_only_a_call_of_a_lost_disk_to_last_known`.
