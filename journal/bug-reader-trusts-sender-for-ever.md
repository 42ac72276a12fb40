# A reader waited for ever for a message that its sender lacked

- **Found by:** the fault search (seed 2002721 with `--fire-day --season`, and 2001092 with `--roster` too).
- **Symptom:** After a sender's lost disk, a reader held a message for over 25 minutes, without a gap notice for its predecessor.
- **Cause:** A reader waits without a timeout while the sender is heard and must hold the message. In the first seed, the sender's `LOSS` covered a message whose predecessor was evicted, and setting the clock then stamped that message above `LOSS`.
  In the second, `LOSS` claimed all predecessors up to a stamp, and the sender never recovered the other disk's message that would have disproved it.
- **Fix:** The sender renews `LOSS` after it has stamped its messages again. A reader relies on a claim for 15 minutes at most.
- **A third cause** showed in the test: a request keeps its highest 128 numbers, so with two branches it omitted the first hole, and no relay was ever seen to lack that. It now keeps the linked numbers first.
- **Rejected:** withdrawing the claim at each request that the sender cannot answer. After a restore, readers always request the lost messages.
- **Cost:** a restored sender that cannot answer for 15 minutes causes a gap notice, and the message follows late.
- **Tests:** `test_loss_cell_follows_a_restamped_message_whose_predecessor_is_evicted`, `test_reader_stops_waiting_for_a_claim_that_its_sender_never_withdraws`.
