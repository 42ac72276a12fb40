# A message of a lost disk is overtaken, and neither it nor a notice comes in time

**Found by** the fault search, as `loss_without_gap_notice` (seeds 4052100, 1133387, 4010595, 4012037, 5008991, 6201933 and 6205395;
1101068 on another random stream).

**Symptom.** A sender is wiped. Neither it nor the reader knows so, and the reader shows a new message without a reset notice. An earlier
message to that reader has not followed when the run ends.

| Cause | Fix |
|---|---|
| The reset notice waited for the sender's next delivery, even if the reader held the earlier message. | It comes as soon as the reader hears of a session or message that its last delivery may have overtaken. |
| The reader held that message and waited for its predecessors. Any old message on the air renewed the wait, even an unrelated one. | For such a message, unrelated ones renew it by one timeout at most. A holder's answer, a predecessor, a relay that differs and a node that returns still renew it. |
| Every copy was wiped. The sender recovered a higher number of that session, to another recipient, which has no link to it. | Its next message to each recipient names the last number whose recipient is unknown. Only a reader whose first message from that disk had no reset notice waits for it, and then reports a gap. |
| The forwarding node knew of the loss, but the message did not say so. | [A flag](bug-known-disk-loss-not-passed-on.md) |

**Cost.** A reset notice may come without a message. Each message of a sender that knows of its loss has one more bit, and a lost number takes about 5 bytes.
A reader that waits for one gets that message a gap timeout later, and a gap notice for a range that may have had nothing for it.
Record format 5 adds a field to a message and one to a reader's state of a sender.

**Result.** With 3 to 5 nodes and 6 to 14 faults, mostly of disks, 609 runs had no violation of promise 3. On 12 random streams of the
four worst such cases, 6 runs had one before and after: before in three of the cases, after in the one whose radios have spent their airtime.

**Tried.**

| Change | Result |
|---|---|
| [Requests to every holder](bug-gap-notice-without-request.md), and [no renewal by outdated digests](bug-outdated-digest-delays-gap-notice.md) | Kept. 6 of 48 runs of failing seeds have the violation, against 8. |
| Three unanswered requests end the wait, whatever is on the air | The same 6 of 100 runs have it, and 22 have a gap notice, against 18. |
| A relay that differs does not renew the wait of an overtaken message, and any session that conflicts counts as overtaken | An avoidable gap notice and a reordering in 1 of 16 runs of the worst cases. |
| The sender links to each unknown predecessor of a recovered message, for all readers | 30 of 68 runs have a gap notice, against 22. Each new message waits for messages that may be to others. |

**Still open.**

- If no node on its path knows of the loss, the new message comes first. A wiped disk equals a new one, so a notice before it would be
  false at every first start. The checker then reports a loss if [repair](bug-slow-convergence-after-faults.md) has not finished when
  the run ends. In 6201933 and 6205395, the only holder was at its airtime limit, behind a backlog; 1 of 357 fresh seeds with four or more disk faults (6303373) still has the violation. Showing a held message at once would
  reorder it with its own predecessors.
- A restored sender names no lost numbers. It starts a new history when it recovers a message, and a reader cannot tell whether its last
  delivery followed the restore. Every reader of such a sender would have to wait. It gets the reset notice only.

**Tests.** In tests/protocol/test_reset_notices.py, `test_notice_does_not_wait_for_the_next_delivery`. In tests/protocol/test_gaps.py,
`test_overtaken_message_of_a_lost_disk_is_shown_during_a_backlog` and the next five. `test_lost_message_that_no_link_names_gets_a_gap_notice` now requires
the exact inbox, with a range from 0, since a reader cannot know that the lost session was its disk's first.
`test_notice_precedes_the_overtaking_message_although_no_node_knows_of_the_loss` and
`test_restored_senders_message_that_no_link_names_gets_a_gap_notice` are expected failures.

**No longer an open bug.** It is one of the [undecidable cases](../docs/guarantees.md#undecidable-cases), and has a defined behaviour.
The test is `test_notice_follows_the_overtaking_message_if_no_node_knew_of_the_loss` in tests/protocol/test_reset_notices.py.
