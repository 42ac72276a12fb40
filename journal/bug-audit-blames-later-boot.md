# The audit reported true evidence of a later boot as an ended session

- **Found by:** the audit of 640 nodes, read by a model.
- **Symptom:** `ended_session_shown`. An owner stopped at 1,824 s, started at 1,866 s and was killed at 1,930 s. A reader had its shutdown until 1,932 s, and showed it as alive at 1,953 s, last heard at 1,901 s. That is right.
- **Cause:** The check asked only whether the owner was stopped between the reader's last report and the new view. Evidence can be older than both.
- **Fix:** Evidence from after a start that follows the report's own evidence withdraws the report, as in the check for `gone_forgotten`.
- **Cost:** The check trusts the reader's `last_heard_s` for that. A reader that revived an ended boot with such a false age would pass it.
- **Test:** `test_only_evidence_of_a_later_boot_withdraws_a_shutdown`, on both sides of the start, and with a notice of the later boot.
