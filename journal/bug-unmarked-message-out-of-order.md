# A message followed a later one without a mark

- **Found by:** the fault search (`message_reordered`), and then a random search of one reader's inputs, which is now `tests/protocol/test_inbox_search.py`.
- **Symptom:** The inbox had a sender's later message, and then an earlier one that was neither late nor "order unknown". A client would take it for the newest.

## After a joined channel's retained message (seed 3005334)

- **Cause:** A radio that joins a channel gets its retained message at once, before the earlier messages have passed. It marked those late only if they were of the same boot, and only while its store still held the retained one.
- **Fix:** The cursor keeps the highest such delivery of each session. A lower number of that session, or of an earlier boot of its chain, is late. A reset notice after such a delivery marks the next ones "order unknown".
- **Wrong guess:** Comparing chains in the store. The random search then released the retained message with the channel's next one, and the mark was missing again.
- **Cost:** one byte in each stored cursor, and about 20 for each session with such a delivery. No frame changes.
- **Tests:** `test_message_of_an_earlier_boot_is_late_after_a_retained_one`, `test_message_is_late_after_a_retained_one_that_the_store_has_released`.

## After a gap that hides a rollback (seed 3003658)

- **Cause:** A restored sender's message 3 was in the inbox. Its lost disk had a clock that was ahead, so that disk's message 136 had a higher number and stamp in the same chain. Once the reader gave up on 4 to 135, nothing showed the fork,
  although it held the sender's `LOSS` and `FORK` cells.
- **Fix:** If the sender is known to have lost a disk, a gap into a new session proves no order. The reader marks deliveries "order unknown" until their age proves them newest, after a reset notice if it has given none.
- **Wrong guesses:** Treating that gap as a new fork. A plain restart after a noticed loss would then have given every reader a second reset notice.
  Requiring that a cell covers the last message that passed. The sender may have heard only of the lost disk's low stamps (seed 1513 of the random search).
- **Cost:** a needless mark for an old message behind a gap, if its sender has once lost a disk and has restarted in the gap. No frame changes.
- **Tests:** `test_lost_message_with_a_higher_stamp_and_number_is_marked_after_its_gap`, `test_gap_after_a_noticed_loss_gives_no_second_reset_notice`.
- **Limit:** A reader that knows of no loss has the inputs of a plain restart whose first messages are missing. It gives the gap notice, and no mark.

## Open: a joined channel beside an unnoticed rollback

A lost ring with a leading clock [evicts the restored disk's message](bug-recovered-message-evicts-ring.md). If that one is delivered because the reader joins its channel, a lost disk's message can follow without a mark (1 of 13,000 random histories with a lost disk).
The reader could take an early delivery that has not passed for a fork. That needs the gap which may have covered it, and the cursor keeps only 256 of those, so a sender that has lost nothing could get a reset notice.
Test: `test_lost_disks_message_is_marked_after_a_joined_channels_later_one`.
