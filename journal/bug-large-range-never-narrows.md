# A range that was too large for a filter did not get smaller

**Found by** `test_repair_ends_after_disks_are_lost_during_two_rings_of_messages`, whose seeds 30 and 16 went on repairing after its 900 s. Both causes contradict the argument that [repair cannot stall](../docs/protocol.md#why-repair-cannot-stall).

| Symptom | Cause | Fix |
|---|---|---|
| A wiped radio knew for 160 s that it lacked some of its 275 records, and sent 11 turns with only its route and rows | A radio asks for smaller ranges only in an empty frame, because the filter may fit into one. A leaf sends its requests in turns, which begin with its route. It went on only when a filter happened to fit | A turn has the request anyway. A relay follows it with a probability of one over the relays that it hears, since a turn's usual demand would give 0.2 |
| A radio asked for a split in most of its reports for minutes, and got the same range back each time | The wiped repeater had at most six records there, and splits by its own records. It was the radio that had too many | The relay answers with its own filter of that range, and the radio offers the rest |

On 40 seeds of that test's workload, the last repair frame came after 316 s on average before and 295 s after, and the slowest after 1,013 and 850 s. The first fix alone moved the failure from seed 30 to seed 16.

**Cost.** About 6 bytes in a leaf's turn while it differs in a large range. In the second case a short filter replaces a summary.

**Limit.** A wiped repeater still gets only about 0.3 records a second back from radios: a leaf sends four in a lap, and the other radios withdraw their offers when it does.

**Tests.** `test_leaf_gets_a_summary_of_a_range_that_is_too_large_for_its_turn` and `test_relay_sends_its_filter_of_a_range_that_it_cannot_split` in `tests/protocol/test_repair_progress.py`.

**The same test's seed 23** failed for no fault of the protocol. The message that it checks was pending behind eight others, and no other node had it, when its sender was wiped 11 s after the send.
The test now requires the message unless that has happened, and then requires its absence.
