# A recovered message evicted a later one

- **Found by:** the fault search (seed 7230606).
- **Symptom:** A wiped radio with a lagging clock filled its ring and restarted. Each message that it then recovered evicted an acknowledged one, and readers got gap notices.
- **Cause:** The ring counted the messages of all disks together, by stamps of different clocks.
- **Fix:** A message leaves the ring when 128 of *one* chain outrank it. With one chain nothing changes, and the result still depends only on the set of messages.
- **Rejected:** raising the new disk's messages, because an old backup looks the same and would evict a whole later ring; and a ring for each chain, which would keep each lost disk's for ever.
- **Cost:** after a wipe or `cellmesh restore`, up to 127 more messages for each chain, until the new one has a whole ring.
- **Tests:** `test_recovered_message_evicts_no_later_one_of_a_lagging_clock`, `test_whole_ring_of_a_new_disk_evicts_the_messages_of_the_lost_one`.

## A rank is no proof

That rule still let a whole ring of the lost disk evict the new one's messages. The fault search found the same mistake within a chain (seeds 1001392, 1000867 and 1004963 with `--fire-day --season`): a rolled-back disk stamped
its pending messages again, they counted as later, and as many acknowledged ones left every ring too early.

- **Fix:** Only messages that were provably sent later count. In the same chain, that takes a number that is not lower. Across chains, the sender's `LOSS` must cover the message, and 128 of one chain must be above it.
  A node evicts when `LOSS` arrives too, so the result is still independent of the order.
  In its seed 27, each request for a hole within such a chain prompted the headers of both rings, 700 in 150 s. A holder now offers none if it has a lower message of the named session.
- **A mistake on the way:** a later `LOSS` withdraws a proof, so one node retains what another has in its ring. They then judged older messages differently, and never agreed in 4 of 600 random histories. Retained messages now count too (`test_stores_agree_after_a_second_loss_cell`).
  With wrong clocks as well, a reader still waited for ever in 4 of 1,000: the sender claimed the predecessor of a message that it only retained. A node now moves such a message back into the ring (`test_sender_claims_no_predecessor_that_an_earlier_loss_cell_has_evicted`).
- **Two stalls** showed in `test_repair_ends_after_disks_are_lost_during_two_rings_of_messages`. A relay kept requesting a hole of a chain that now stays, so it no longer requests one below a whole ring for others.
  And a reader that lacked two headers of the new ring had no proof of an eviction, and waited for ever on the sender's claim in `LOSS`. The claim now ends once the numbers above it span a ring
  (`test_reader_stops_waiting_for_a_claimed_message_once_a_ring_has_followed`).
- **Rejected:** `FORK` in place of `LOSS`, because any reader writes it, also at a message of the lagging disk; and equal numbers in a session as the only new proof, which misses a pending message of an earlier boot.
- **Cost:** a lost disk's ring stays until 128 messages follow its `LOSS`. If the sender never learns of the loss, it stays like a dead sender's.
- **Limit:** the lost disk may have had a `LOSS` of its own that is above the new disk's lagging stamps. That takes two lost disks and a clock that lags by more than a ring's time.
  And a backup's pending messages that an unnoticed rollback raises above `LOSS` count as later, so another disk's can leave that much early (12 of 2,500 dense histories with a ring of 4).
  After such a rollback on a lagging clock, the lost disk's higher numbers still evict a new message if the sender restarts first (seed 2002721, `test_lost_ring_evicts_no_later_message_of_an_unnoticed_restore`). Its readers get a gap notice.
- **Tests:** the two above, `test_restamped_messages_of_a_backup_evict_no_later_one`, `test_restored_sender_refuses_a_ring_above_a_pending_message_of_its_backup`.

In seed 1002889 a backup's message waited for a walk-in's key. The lost disk had let it expire, the restored one sealed it, and the recovered ring then evicted it while it was pending.
A raised stamp now evicts nothing, so the sender raises such a message (`test_lost_ring_evicts_no_pending_message_that_only_the_backup_has_sealed`).
