# The page promised that a retry after a wipe is not sent twice

- **Found by:** independent tester (a model), clients.
- **Symptom:** An unconfirmed message that had gone out was delivered again by Retry after the
  sender's wipe.
- **Cause:** The idempotency keys are on the node's disk, and are not sent on air.
- **Fix:** The page keeps the `inbox_id` of the first attempt, and warns once it differs. The
  gateway refuses a retry from a page that has not seen the new `inbox_id`.
- **Options:** A wiped node cannot know whether the message went out, so the coordinator decides. A
  restored backup that keeps its `inbox_id` gives no warning.
- **Test:** `test_retry_after_a_wipe_needs_the_warning_that_it_may_repeat` in
  `tests/gateways/test_web_messages.py`.
- **Open:** `test_restore_that_loses_an_idempotency_key_changes_the_inbox_id` in
  `tests/live/test_write_outcomes.py` is an expected failure.
