# A restored or wiped sender deleted a retained message

- **Found by:** a model tester, on live processes; the wipe by reading the code.
- **Symptom:** after `cellmesh restore` of a sender, a reader that had been off got neither its last direct message nor a notice.
  A wiped sender that sent a whole ring before the old holder returned had the same effect.
- **Cause:** any message of a higher rank to the same recipient released the retained one. A restored sender raises the stamps of
  its backup's pending messages, so an earlier message did. So did one of a new disk, which links to none of the old.
- **Fix:** only a higher rank with a higher number of the same chain supersedes a message. The relation is transitive, so what a node
  holds still depends only on the set of records.
- **Rejected:** not raising a pending message that precedes the recovered ones. Only the first message of the lost session proves
  that, and it has mostly left the ring. Superseding only within a session would retain one message for each boot and recipient.
- **Cost:** one more retained message for each recipient and lost disk.
- **Tests:** `test_message_of_another_disk_does_not_displace_a_retained_one`, `test_message_of_a_wiped_disk_outlasts_a_whole_ring_of_the_next`.

A restored disk keeps its chain, so a ring of its messages can still supersede one of the lost disk that no relay had. A node that hears such a message,
and has passed its number without it, now writes `FORK`, so the readers get a reset notice. Its recipient delivers it if it hears it itself.
Test: `test_message_that_a_restored_senders_ring_has_superseded_gives_a_notice`.
