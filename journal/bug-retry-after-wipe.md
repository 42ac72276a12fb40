# The page promised that a retry after a wipe is not sent twice

- **Found by:** independent tester (a model), clients.
- **Symptom:** An unconfirmed message that had gone out was delivered again by Retry after the
  sender's wipe.
- **Cause:** The idempotency keys are on the node's disk, and are not sent on air.
- **Fix:** The page keeps the `inbox_id` of the first attempt, and warns once it differs. The
  gateway refuses a retry from a page that has not seen the new `inbox_id`.
- **Options:** A wiped node cannot know whether the message went out, so the coordinator decides.
- **Restore of one node:** The watermark beside the database names the newest message with a key,
  and a database without it gets a new `inbox_id`. Each such send costs one more synced file. The
  gateways resume by `received_at`, so the new id repeats no text on a phone.
- **Test:** `test_retry_after_a_wipe_needs_the_warning_that_it_may_repeat` in
  `tests/gateways/test_web_messages.py`; `test_restore_of_one_node_changes_the_inbox_id_if_it_loses_a_key`;
  `test_new_inbox_id_of_an_intact_inbox_repeats_no_text`.
- **Restore of the whole data directory:** The node [detects the copy](bug-cursor-alone-skips-entries.md)
  and takes a new `inbox_id`: `test_restore_that_loses_an_idempotency_key_changes_the_inbox_id` in
  `tests/live/test_write_outcomes.py`. It cannot detect the rollback of a snapshot, which is open there.
