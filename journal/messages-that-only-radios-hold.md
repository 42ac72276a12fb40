# Finding the messages that only radios hold

**Problem.** The fault search reported `loss_without_gap_notice` and `avoidable_gap_notice` for messages that a connected radio
held (seeds 8401596, 770543, 9100472, 8101534, 8401655). A model tester saw five direct messages take 4 to 7 minutes among seven radios. A radio that does
not relay compares only its own topics, so a relay found its other records by a filter of a random range, and only the second filter that lacked one counted.

Seed 9100472 had been listed as having no lost disk. Its fault `hide_message` wipes the sender, so it is of this kind.

| Change | What it gave, in the order in which they were added |
|---|---|
| An old message is offered at the first filter that lacks it. A sender forwards a relay's request for a message of its lost disk | 8101534 and 8401655 pass. 8401596 and 770543 still lose a message |
| **Custody:** a radio that has relayed offers, once, the last message of each session that no third node was heard with | Those two lose none. A hidden message behind 120 newer records takes 7 to 157 s, from 137 to 481 s (5 seeds) |
| Custody also covers what the radio overheard before it began to relay | 7 to 19 s. In a partition, the holder mostly hears the message first and is recruited afterwards |
| A sender offers its last direct message once, 60 s after the recipient returns | The last of the tester's five takes 187 to 466 s, from 318 to 619 s (4 seeds) |
| The same through the queue of a sender that relays, at 40, 80 and 120 s | 92 to 119 s (6 seeds). Radios that boot together all relay, and their first turns collide |
| A relay that holds only the header forwards another relay's request | Found by a tester's reading; it has only a unit test |

**Taken back: the offer at the first filter.** A model engineer's live audit of `crew` showed a slower backlog. Under a backlog, relays are still exchanging messages that are minutes
old, and every radio then offered them. The delivery ratio of a replay of that audit, as the mean of 8 seeds: 0.979 in 0.5.0, 0.954 with all changes, 0.960 without custody and the
sender's offers, and 0.981 without the offer at the first filter. The figures in the table include it. Without it, the tester's last message took 71 to 163 s in 16 seeds,
because a sender that has begun to relay may share its turn. A window for such a sender's offer gave 71 to 291 s. Offers at 0, 30, 60 and 90 s, of which the first precedes its relaying, are chosen;
with the first at 1 s they gave 35 to 68 s.

**Rejected without a trial.** Letting a returning radio compare all records would make it fetch every direct message between others. Letting
every holder offer an unreceipted message would repeat many, because radios do not repair others' receipts. A model's prototype that offered
all unechoed messages at each newly heard relay raised the failures in 600 seeds from 10 to 17.

**Cost.** A window for each session in custody, up to 32 at a handover, and up to four for each returning recipient without a receipt, only among fewer than five repeaters.

**A bug that this exposed.** A radio that had missed the successor of a retained message offered its copy without end, and each offer drew a whole ring
of headers. The relay now answers with the successor.

**The wait behind a destroyed message** (seed 8301997) was extended by any sender's repair, up to 15 minutes. While the sender is heard, other senders' backlogs now add three
timeouts at most. Our first version capped the sender's own backlog too, which `test_reader_waits_while_repair_fills_other_holes_of_the_ring` refuted.

**Tests.** `tests/field_faults/test_old_messages.py`, `tests/protocol/test_repair_answers.py`,
`test_radio_stops_offering_a_retained_message_whose_successor_it_missed`, `test_backlog_of_another_sender_delays_a_reported_loss_by_three_timeouts`.
