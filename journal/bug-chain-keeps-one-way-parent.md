# A chain of radios kept a repeater that does not hear it

**Found by** the fault search: seed 3000268 (`--fire-day --season`) gave 12 false gone reports long after its last fault.

**Symptom.** The far end of a chain of handhelds was cut off for 15 minutes, although each of its links had a margin of over 10 dB.

**Cause.** A repeater sends with 5 dB more, so radios far along the chain heard it while it missed them by 4 dB. The cost of a link was nearly flat below 0 dB: such a link cost 110 to 140,
and the chain, whose first link had 1 dB, about 120. One radio took the repeater as its parent, its neighbours took that radio, and the relays in between resigned.
The neighbours' echoes kept it from counting as unheard. In 8 of the 11 cheapest seeds with a stalled message, a radio relayed through such a link for 14 to 69% of the run.

**Fix.** For a radio that hears fewer than five repeaters, the cubic cost continues down to -4 dB. Among more repeaters, another one often receives the frame.

| | Before | Only radios with a child | All radios among few repeaters (kept) |
|---|---|---|---|
| The 8 seeds that showed it: with a stall | 8 | 3 | 2 |
| 70 fresh chains of 9 to 20 nodes, `--season`: with a stall; an undelivered message; no convergence | 1; 5; 10 | 0; 3; 7 | 0; 0; 5 |
| 60 fresh chains of 8 to 14 nodes: an undelivered message; no convergence | 7; 6 | 6; 5 | 5; 4 |

The first row overstates the gain, because any change redraws those seeds. The fresh ones show a small gain.

**Cost.** More weak radios recruit a neighbour. Whole runs, before and after, in seconds; none has a false gone report:

| | Message p99 | Position p95 | Missing deliveries |
|---|---|---|---|
| `millbrook`, seed 3 | 29, 25 | 213, 204 | 0, 0 |
| `hills`, seed 1 | 44, 55 | 468, 386 | 1, 0 |
| `hills`, seed 2 | 56, 56 | 447, 365 | 1, 1 |
| `north`, seed 1 | 201, **258** | 706, **800** | 6, **10** |

**Wrong guess:** that a quiet chain would show it. There, neighbours offer each overheard message, and its delay is the same with either rule. So the test checks the parents.

**Test.** `test_chain_behind_a_weak_link_avoids_a_repeater_that_does_not_hear_it`: the last two radios had a radio as their parent in 31 to 69% of the samples, and now in over 97%.

**Other gone reports of that search.** 3006247 and 3003292 are [key splits](bug-keys-stay-split.md) across links that lose most frames. In 3002839 and 3001190, a repeater stops while its neighbours refuse its frames, after a jump of the mesh clock or a key change.
