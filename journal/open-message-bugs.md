# Open bugs of messages

Each has an expected failure.

**A message's only holder drops it before any node knows of the fork.** This is what [the rule for forks](bug-unnoticed-restore-displaces-message.md) leaves: the holder is away while the rolled-back sender
sends two rings, and then hears the newest message first. It cannot tell that from a plain restart. Offering each message once before it is dropped would cost every reader that returns from a long absence.
Test: `test_message_of_an_absent_holder_outlasts_two_rings_of_an_unnoticed_restore`.

## Stalls

The fault search found the seeds, with `--fire-day --roster`. We traced each in its history, and each is the product's fault, not the checker's. Our guess that all were one
split of the network key was wrong. The tests are slow, and in `tests/field_faults/test_open_message_stalls.py` unless noted.

The split of the key in seed 8500724 [is fixed](bug-revocation-stalls-on-lossy-link.md). For the next three, [backlogs in small meshes](backlogs-in-small-meshes.md#what-is-left) has what was tried since.

**New messages starve repair at the only repeater** (seed 9106364). All readers had the key. From 900 to 1,500 s the repeater sent 44 frames, with 1,761 bytes of pushed messages, many of them repeats,
278 bytes of repair and 29 of summaries. A crew that had missed messages in a partition kept requesting. One of these was from a wiped disk, and a later one overtook it, so four readers have a
`loss_without_gap_notice`; the repeater still holds it. To try: a share for repair that grows with the age of the oldest answer, instead of `REPAIR_FIRST_SHARE`, and more turns
for a repeater among relaying radios. Test: `test_only_repeater_repairs_old_messages_beside_new_ones`.

**Collisions cut a canyon** (seed 9102990). From 600 to 1,452 s, one repeater received 10 of its neighbour's 125 frames, at a margin of 6 dB. Of the lost ones 37 met its own frames, and 76 those of other senders.
A revocation needed 687 s for that hop, so the key split too, and running radios were reported gone. We did not find why the choice of turns does not separate them.
To try: keep the turn of a repeater that is the only bridge free of relaying radios' frames. Test: `test_messages_and_a_revocation_cross_a_repeater_link_with_collisions`.

**A chain's backlog** (seed 9100096). Four senders send 552 messages, and ten handhelds in a row relay them. In the middle of the chain each sends 9 to 13 bytes a second, about a third of them repair.
Of one sender's 129 messages, the second relay has 116 at the end, the third 32 and the sixth 4. Every other message waits in the same queues.
To try: answer the oldest request of each sender in turn, and push no faster than the next relay receives. Test: `test_backlog_drains_along_a_chain_of_handhelds` in `test_key_changes.py`.

**Lost reports on the slow modem.** `test_slow_modem_leaves_no_copy_stuck` failed at seed 13 on an intermediate commit, and passes again. That was no regression, and its pass is chance: of the seeds 25 to 40,
0.5.0 has stuck copies in 30, 31 and 34, and this code the same ones in 31 and 34, and one false gone report in 30. A radio reports about every 260 s there, and nothing repeats a lost report sooner. In seed 34 no repeater
received an owner's first three. To try: repeat a report that no relay has echoed, within the radio's share of airtime. Test: `test_slow_modem_repeats_a_lost_report_within_fifteen_minutes`.
