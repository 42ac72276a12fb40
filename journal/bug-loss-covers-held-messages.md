# A reader gave up on a message that its restored sender held

- **Found by:** the fault search (seed 1014 with `--fire-day --season`).
- **Symptom:** In a slow repair, a gap notice, and 318 s later the message, marked late. The sender was heard and held it all the time.
- **Cause:** A reader waits without a limit for a heard sender, unless the sender's `LOSS` covers the message. `LOSS` had no lower bound, so after a restore it also covered the backup's messages.
- **Fix:** The value of `LOSS` is the stamp up to which the sender's ring has every predecessor and body. A sender that hears a message which disproves it lowers it. At equal stamps the lower value wins.
- **Wrong guess:** that the stamp of the backup's last message would do. An earlier lost disk can have messages below it, for which a reader would have waited for ever.
  Raising the cell's stamp for each correction would have covered the present disk's first message, and hidden its reset notice.
- **Cost:** 1 bit in a `LOSS`, and a stamp after a restore.
- **Tests:** `test_reader_waits_for_a_message_that_its_heard_sender_holds`, `test_sender_withdraws_its_claim_to_a_message_that_it_lacks`.
