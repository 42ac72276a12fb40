# A call or a roster change stayed missing for ten minutes in a quiet mesh

**Found by** the live audit (`acknowledged_call_missing`), and by the fault search along chains.

**Cause.** A radio sent one filter for its cells, in another's report slot, where about half are lost. The next summary came 160 s later. A relay compared only the topic of all records,
whose differences a backlog fills, and answers left its summaries no room.

**Fix.** In a small mesh, a request for cells is sent up to three times, and a radio may take a window for it. Relays compare the cells by themselves, summarize them ahead of their answers, and do so again soon after a filter differs.

| Seconds, mean of 12 seeds | Before | After |
|---|---|---|
| Six radios in a chain have all cells after restarts with a backlog | 503 | 245 |
| A missed entry crosses eight radios during a backlog; the worst seed | 179; 552 | 133; 359 |

Those runs had requests ahead of the answers too, which [were removed](backlogs-in-small-meshes.md#rejected).

**Cost.** Summaries take 3 to 5% of the turns' bits in a backlog, against 2 to 3%.

**Tests.** `test_request_for_cells_is_repeated` and `test_cells_are_summarized_while_answers_fill_the_turns`. `test_entry_that_a_chain_missed_is_repaired_during_a_backlog` still misses its 120 s.
