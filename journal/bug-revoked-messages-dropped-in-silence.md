# A revoked sender's acknowledged messages were dropped without a notice

- **Found by:** a model's comparison of the guarantees with the brief, which has no such exception.
- **Cause:** a revoked sender's messages counted as addressed to nobody.
- **Fix:** a reader gives a gap notice for each run of undelivered ones that it holds or later gets. It still shows no text:
  the thief can give a forged message any stamp, so no time separates them.
- **Cost:** a thief can cause gap notices under the stolen radio's name until the network key changes.
- **Tests:** `test_revoked_senders_undelivered_messages_get_one_gap_notice_each`,
  `test_reader_that_knew_no_message_of_a_revoked_sender_gets_a_gap_notice`.
