# The far radios of a chain were reported gone (open in part)

**Found by** the fault search: seeds 910175 and 910844, chains of radios behind 7 and 8 repeaters.

**Cause.** Only turns carried the evidence of a relay's subtree. In seed 910844, the repeaters received no turn of the
chain's first radios for 10 minutes, while their reports and some windows arrived. No neighbour vouched for the far
radios, since the turns that it heard had their evidence.

**Fix.** A relay whose turns are reported lost adds a liveness set to the spare bits of its windows. A relay that
receives it passes on the owners whose evidence it renews by 2 minutes. The table counts samples of the evidence's age
over all pairs of nodes, every 30 s from 420 to 960 s, in ten chains of 41 to 56 radios without faults.

| | Over 450 s | Over 600 s | Oldest |
|---|---|---|---|
| Before | 6,600 | 2,156 | 938 s |
| Rejected: a heartbeat in turns for evidence that came without a row | 9,425 | 3,051 | 960 s |
| **A set in windows** | 3,541 | 241 | 660 s |

**Cost.** No further frame; those windows are longer.

**Open.** The turns are still lost, so the chain's positions can be [stuck](bug-slow-convergence-after-faults.md). Evidence
of over 510 s can still give a [false report](bug-false-gone.md#the-budget) if a fault follows.

**Test.** `test_relay_whose_turns_are_lost_keeps_its_subtree_alive` in tests/protocol/test_vouching.py.
