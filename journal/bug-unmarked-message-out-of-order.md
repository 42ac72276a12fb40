# A message followed a later one without a mark

- **Found by:** the fault search (`message_reordered`), and then a random search of one reader's inputs, which is now `tests/protocol/test_inbox_search.py`.
- **Symptom:** The inbox had a sender's later message, and then an earlier one that was neither late nor "order unknown". A client would take it for the newest.

## After a joined channel's retained message (seed 3005334)

- **Cause:** A radio that joins a channel gets its retained message at once, before the earlier messages have passed. It marked those late only if they were of the same boot, and only while its store still held the retained one.
- **Fix:** The cursor keeps the highest such delivery of each session. A lower number of that session, or of an earlier boot of its chain, is late.
- **Wrong guess:** Comparing chains in the store. The random search then released the retained message with the channel's next one, and the mark was missing again.
- **Cost:** one byte in each stored cursor, and about 20 for each session with such a delivery. No frame changes.
- **Tests:** `test_message_of_an_earlier_boot_is_late_after_a_retained_one`, `test_message_is_late_after_a_retained_one_that_the_store_has_released`.
