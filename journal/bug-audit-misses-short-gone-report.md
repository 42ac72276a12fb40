# The audit took a short gone report for a vanished cell

**Found by** the audit of `crew`, as one `cell_disappeared`.

**Cause.** A stopped radio was gone for 3 s at a reader, and then `catching_up`. The reader's subscription had both changes, but its
polls had only the second, and the check judged the polls alone.

**Fix.** A gone report counts if the same boot's subscription received it between the two polls.

**Test.** `test_poll_may_miss_a_gone_report_that_the_subscription_has` in tests/audit/test_checks.py.
