# A revoked sender's messages gave a false reset notice

- **Found by:** the fault search (seed 9810041 with `--fire-day --roster`).
- **Symptom:** Every reader reported a lost disk of a radio that had only restarted and been revoked.
- **Cause:** A reader gives a gap notice for each message of a revoked sender as it arrives, and took the last one for the newest. After one of an earlier boot, the next header seemed to be on another branch. `FORK` then spread the notice.
- **Fix:** A reader derives no fork from a revoked sender's messages. It delivers none of them, and they may be forged.
- **Cost:** none.
- **Test:** `test_revoked_sender_that_has_kept_its_disk_gives_no_reset_notice`.
