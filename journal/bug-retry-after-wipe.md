# The page promised that a retry after a wipe is not sent twice

The side files and their tests below were since replaced by [cursors that no disk reuses](inbox-identity.md#cursors-that-no-disk-reuses).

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
  `tests/live/test_write_outcomes.py`.
- **Rollback of a snapshot, or restore of a directory of `7be78c5` or earlier:** These keep `inbox_id`, and the node
  cannot detect a rollback. The browser can, because its storage does not go back. The node stores a random id for each
  of its last 64 boots, and the page stores the newest with each attempt. It warns if the node's list lacks that one:
  `tests/gateways/test_web_rollback.py`. A warning after every restart was rejected, since a restart is the usual
  reason for a retry. The cost is one record in the first sync of each boot.
- **A gateway's queue:** The TAK and MQTT gateways sent a pending request again, and its reader took it for a second one. They now store the node's
  `inbox_id` and boot id before each attempt, and a message that a lost disk may have sent starts with `[possibly sent before]`. That costs one more commit for
  each message: `test_attempt_without_a_response_is_stored_first`. It still goes out twice (`test_pending_request_is_sent_once_across_a_lost_disk`, an expected failure).
  Not sending it would lose a TAK user's alert. Waiting for the node to recover its old messages has no bound, since their only holder may be out of reach.
  Only a reader can drop the copy, and for that the repeat must name the first message's id on the air. That was not built.
  The text cannot stand in for that id: if only the second of two equal requests was lost with the disk, the reader would drop a message that it never had.
- **Impossible:** A snapshot from the same boot, before the send. The disk then equals that of a node which crashed
  before it stored the message, and the page has seen the same in both cases.
