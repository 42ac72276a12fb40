# Repair on a single path waited for luck

**Found by** the fault search, as `message_stalled` in meshes whose turns were nearly empty.

| Cause | Seen in | Fix |
|---|---|---|
| Only a filter of a random range finds a record that radios alone hold. Five repeaters sent one in a turn of twenty, for 24 of 342 records | Seed 83010, `--fire-day --roster --season`: still missing after 1,600 s | The ranges pass through all keys in order. After any boot or return, three passes take a third of the turns without answers (`sweeps.py`) |
| A summary of all records came in one turn of nine. It, two filters and the answer then each had one attempt | Seed 340008, `--fire-day --season`: a link that delivers a third of the frames | A relay with a lossy peer summarizes in half its turns, and repeats its filter |
| A push was repeated until the peer had it, but an answer was not | The test of that fix | An answer to a peer is repeated in the same way |
| The successors' heartbeats counted as the echo of a lost report, so a booted reader could show nothing of that owner | `test_wiped_readers_of_crew_show_every_node_within_two_minutes`, after these changes | Two such reports in a row cause a retry |

An old message crosses a link of two relays that loses 70% of the frames, on eight seeds:

| Version | Median | Slowest |
|---|---|---|
| Before | 275 s | 1,235 s |
| More summaries and filters | 270 s | 1,096 s |
| With repeated answers | 215 s | 519 s |

So the first of those two fixes gains nothing by itself in this mesh, whose short store makes every summary complete.

**Cost.** The passes take up to a tenth of the turns' bits. Wiped readers of `crew` show every node after 76 s on average, against 69 s.
A first version filled each idle turn with the filter, which took a third of a repeater's airtime.

**Tests.** `tests/protocol/test_repair_progress.py`. [The backlogs](backlogs-in-small-meshes.md#a-second-attempt) are another matter.

## In a long canyon

**Found by** the slow tests, after these changes: one reader of `test_long_canyon_converges_within_two_minutes_of_quiet` never got a status.
Outside small and dense meshes a radio requested cells once for each summary, in an extra frame, and six such requests were lost. It now requests them as it does mail.
That test's ten seeds then converge in 196 to 560 s. Test: `test_radio_of_a_long_canyon_repeats_its_request_for_cells`.
