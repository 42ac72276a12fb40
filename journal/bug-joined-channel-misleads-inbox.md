# Late messages of a joined channel falsified a notice and a mark

- **Found by:** the fault search (seeds 1003691, 1000241, 1003444 and 2005266 with `--fire-day --roster --season`).
- **Symptom:** A gap notice named a message that was in the inbox. And a lost disk's messages followed a later one without the mark "order unknown", and an earlier message of the same boot without the mark "late".
- **Cause:** A radio that joins a channel delivers its held messages outside the cursor's order. A retained one was then in the range of the next gap. One of the present disk did not count as the newest delivery.
- **Fix:** A gap notice is split at each delivered message. After a reset, a late delivery of another session makes the order unknown again. A message is late if a later one of its session is in the inbox.
- **Cost:** none.
- **Tests:** `test_gap_notice_spans_no_retained_message_that_a_joined_channel_has_brought`, `test_late_message_of_a_later_disk_marks_the_next_of_the_lost_one`, `test_message_is_late_after_a_retained_one_of_a_joined_channel`.
