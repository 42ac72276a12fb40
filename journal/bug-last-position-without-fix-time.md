# A position that arrived only in a shutdown notice had no fix time

**Found by** a flaky test of the roll call, which was then changed to avoid the race.

**Symptom.** After `set position` and a prompt `stop`, the last position had no age, and the exports gave it the time of the fix before.

**Cause.** A stamp gives no age if the mesh clock has stood still since the write, and the notice did not say whether it had.

**Fix.** One bit says that the owner knows the times of both cells. The reader then dates them from the notice's age.

**Tests.** `test_notice_dates_a_last_position_of_its_boot`, and `test_writes_from_while_no_gateway_ran_are_shown_with_their_fix_time` without that wait.
