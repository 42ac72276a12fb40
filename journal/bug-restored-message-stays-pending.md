# A restored sender's channel message stayed pending for good

- **Found by:** a model tester.
- **Symptom:** a message that was pending in the backup, and was followed by 140 more, stayed `pending` without `is_expired`.
- **Cause:** the recovered messages evicted it, and an eviction had an event only for a direct message.
- **Fix:** a boot refuses to evict a pending message, so its number plus 128 in the same session proves the acknowledgement, and the
  sender reports that. Any other pending message that is evicted expires.
- **Test:** `test_pending_message_of_a_backup_does_not_leave_the_ring_in_silence`.
