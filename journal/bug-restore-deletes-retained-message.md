# A restored or wiped sender deleted a retained message

- **Found by:** a model tester, on live processes; the wipe by reading the code.
- **Symptom:** after `cellmesh restore` of a sender, a reader that had been off got neither its last direct message nor a notice.
  A wiped sender that sent a whole ring before the old holder returned had the same effect.
- **Cause:** any message of a higher rank to the same recipient released the retained one. A restored sender raises the stamps of
  its backup's pending messages, so an earlier message did. So did one of a new disk, which links to none of the old.
- **Fix:** only a higher rank with a higher number of the same chain supersedes a message. The relation is transitive, so what a node
  holds still depends only on the set of records.
- **Rejected:** proving that a pending message precedes the recovered ones. Only the first message of the lost session proves
  that, and it has mostly left the ring. Superseding only within a session would retain one message for each boot and recipient.
- **Cost:** one more retained message for each recipient and lost disk.
- **Tests:** `test_message_of_another_disk_does_not_displace_a_retained_one`, `test_message_of_a_wiped_disk_outlasts_a_whole_ring_of_the_next`.

A restored disk keeps its chain, so a ring of its messages can still supersede one of the lost disk that no relay had. A node that hears such a message,
and has passed its number without it, now writes `FORK`, so the readers get a reset notice. Its recipient delivers it if it hears it itself.
Test: `test_message_that_a_restored_senders_ring_has_superseded_gives_a_notice`.

**The raise itself** also evicted acknowledged messages early: a backup's three pending messages displaced the three oldest of the later ring (soak seed 1084 with `--fire-day --season`).
A pending message of an earlier boot now keeps its stamp if the recovered one has a higher number of its chain. If that evicts it, it expires. This is wrong only after a restore that the node cannot
notice, on a lagging clock and with another restart, and then loses no acknowledged message. Test: `test_pending_message_of_a_backup_evicts_none_of_the_later_ring`.
