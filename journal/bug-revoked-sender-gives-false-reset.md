# A revoked sender's messages gave a false reset notice

- **Found by:** the fault search (seed 9810041 with `--fire-day --roster`).
- **Symptom:** Every reader reported a lost disk of a radio that had only restarted and been revoked.
- **Cause:** A reader gives a gap notice for each message of a revoked sender as it arrives, and took the last one for the newest. After one of an earlier boot, the next header seemed to be on another branch. `FORK` then spread the notice.
- **Fix:** A reader derives no fork from a revoked sender's messages. It delivers none of them, and they may be forged.
- **Cost:** none.
- **Test:** `test_revoked_sender_that_has_kept_its_disk_gives_no_reset_notice`.

## A revoked sender's lost disk gave no notice

- **Found by:** the fault search, seed 4100350 with `--fire-day --roster --season` (`loss_without_gap_notice`).
- **Symptom:** Every copy of a wiped sender's message was lost. The sender's next message got a gap notice because of its revocation, and nothing stood for the lost one, although the reader held the `LOSS` cell.
- **Cause:** A revoked sender's messages never pass, and only a message that passes looked at that cell.
- **Fix:** The first gap notice for a message above `LOSS` follows a reset notice, unless the reader has given one. That depends on no order of arrival.
- **Cost:** none in frames. A revoked radio can forge one reset notice until the key changes.
- **Test:** `test_revoked_sender_that_has_reported_a_lost_disk_gives_one_reset_notice`.
