# A sender knew of its lost disk and told nobody

- **Found by:** a model's design review; a model tester repeated it on live processes.
- **Symptom:** a wiped sender had adopted its old cells. Its next message overtook an acknowledged one without a reset notice.
- **Cause:** only a recovered message wrote `LOSS`. Besides, a reader honoured `LOSS` only before its first reset notice, and any old
  `FORK` travelled in place of a newer `LOSS`, so a second loss was silent too.
- **Fix:** a recovered cell writes `LOSS`, and `FORK` if this disk has already sent. A `LOSS` that is later than the last message that
  passed gives another notice. A new message is stamped above `LOSS`.
- **Cost:** one cell for each lost disk, which then travels with the first message of each boot. Readers get a reset notice even if
  the lost disk had sent nothing, which nobody can know.
- **Limit:** until the sender hears a record of its own, its disk equals a new one. The notice then follows the overtaking message.
- **Tests:** `test_sender_that_recovers_only_a_cell_announces_its_lost_disk`, `test_second_lost_disk_is_announced_although_the_first_was`,
  `test_sender_that_learns_of_its_loss_after_a_send_announces_it_at_once`.

**A model tester broke that fix.** `cellmesh restore` keeps the node's later cells, so it never hears a newer one. Its next messages also repeated the lost disk's numbers in the
same chain, and so superseded a retained one. The host now stores a marker when it knows of an old copy. The core then starts a new chain and writes `LOSS`. Each restored sender's
next message thus follows a reset notice, even if nothing was sent after the backup: no file that survives the restore records every send. Tests:
`test_known_restore_gives_one_notice_before_the_next_message`, `test_message_after_a_known_restore_supersedes_none_of_the_lost_disk`.
