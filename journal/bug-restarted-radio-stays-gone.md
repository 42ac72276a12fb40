# A radio that was stopped and started stayed gone

**Found by** a model tester, in the record of a live mesh, and then with a plain stop and start in a canyon of three hops. The reader showed `gone` without `has_shut_down`, 25 s after it had last heard of the owner.

**Cause.** One frame brought the notice and a row of the next boot. A report and its withdrawal cannot share one set of effects, so the withdrawal was postponed. Nothing scheduled it, because a review skips
gone owners. It waited for newer evidence.

**Fix.** The postponement schedules a review of that owner at once. **Cost.** None.

**Test.** `test_report_is_withdrawn_if_the_frame_of_the_notice_proves_the_next_boot`.
