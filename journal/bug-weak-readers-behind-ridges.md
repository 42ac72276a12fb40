# On hills, a radio lacked a message for over 20 minutes

**Found by** the checker, as `message_stalled` in a generated valley of 640 nodes on the `hills` terrain. Most such runs ended with deliveries missing.

**Method.** One whole run logged every frame's items, and every 100 s each reader that lacked a message of over 200 s ago.

**Causes.**

1. Of 154 such samples, 133 were radios that heard five repeaters or fewer. They took the mesh for a sparse one, so they asked no peer and kept no difference.
   A typical one had ten peers that held the message, and one repeater with a turn every 32 s.
2. A crew's relays acknowledged its messages and echoed them to each other, which ended every offer. None of about 50 of their turns reached the repeater, since other repeaters use each turn too.
   The fault search showed the same among eight repeaters (seed 1002461). There a relay also answered the repeaters' filters only in such turns.
3. A request in an extra frame counted as sent. So it was never due when the window was free, and a radio sent it five times into slots that stronger reports took.

**Fixes.** A summary with counts tells a radio that its mesh is dense (`absences.py`). A radio that relays under a repeater also offers in windows, and only a repeater's echo ends that (`handover.py`).
After two failed extra frames, or at once behind a radio of a dense mesh, a request waits for an idle window (`uplink.py`).

| That valley, seed 1 | Before | With the first fix and a first form of the second |
|---|---|---|
| Late pairs of a reader and a message, sum of the samples to 4,300 s | 235 | 10, and 110 in one sample of the warm-up |
| Message delay, p99 and slowest | 287 s, never | 145 s, 588 s |
| Position staleness, p95 | 612 s | 508 s |

**Cost.** More frames at 0 dBm, and a window for each relayed message whose echo a radio has missed.

**Wrong guess.** That a returned crew's messages take up to 10 minutes. That figure included readers which were still cut off. The messages reach the repeaters in about 20 s.

**Not kept.** A relaying radio summarized its child's topics whenever the child named it. The parent seldom hears that frame, and the traced case did not change.

**Tests.** The last two of `tests/protocol/test_dense_repair.py`, `tests/protocol/test_handover.py`, and `test_rows_and_answers_do_not_starve_each_other`.

## Open

Only messages are handed over without a filter. In seed 344049 of `--fire-day --roster`, three cells of 24 radios behind one relaying radio had not reached any of nine repeaters after 1,600 s of quiet.
That radio's windows arrive, but it offers a cell only for a repeater's random filter of that range. Not tried: track such cells as `overheard.py` tracks messages.
`test_relayed_status_reaches_the_repeaters_without_a_sweep` is an expected failure.

A later run of the valley, with all changes, had no stall and a p99 of 187 s. One radio lacked two messages of the last eight minutes at its end.
`blackout` still ends with about 20 copies that a reader cannot show, against 15 before. They are not traced.
