# A chain of radios recovers slowly from restarts with a backlog

**Cells now recover about as fast as in `beee6b0`, and messages faster. Recovery can still take over 8 minutes.** Found by an independent tester (a model)
of the fixes: six live radios without a repeater lacked 686 of 2,297 deliveries after ordinary faults and 1,300 s of quiet,
where `beee6b0` lacked 194. Owners also stayed `catching_up` for more than eight minutes.

## Cause

Every relaying radio is at its airtime limit, so each new item displaces another. These are the means of 30 runs, in kB sent.

| | Messages and fragments | Message requests | Digests and inventories | Text cells | Rows |
|---|---|---|---|---|---|
| `beee6b0` | 60.4 | 0 | 38.4 | 14.7 | 28.0 |
| `2939854`, which the tester ran | 53.8 | 14.8 | 36.2 | 16.5 | 23.8 |
| `1aa42f6` | 64.3 | 8.7 | 27.5 | 16.3 | 22.8 |

Those runs lacked 1,162, 3,412 and 390 of 13,700 deliveries. `1aa42f6` [sends messages first](bug-spent-airtime.md) in 70% of such
turns, [in order](bug-backlog-sent-out-of-order.md), and with [fewer requests](bug-send-backlog-stalls.md). But rows then had
only a sixth of the other turns, and a restarted reader needs a row of each owner.

## First fix

A radio without parallel paths or spare airtime reserves two thirds of the free bits of those other turns for due rows.
Repeaters are unchanged: no chain of them was measured, and with this rule a repeater loses most of its gain from sending
messages first (`test_relay_without_spare_airtime_sends_requested_messages_before_rows` fails).

These are sums over 20 in-process replays of the writes and faults in the tester's ten records. Views are sampled once a minute;
the count includes owners that a fault had cut off.

| | Deliveries missing, of 9,100 | Final copies missing or outdated | Samples `catching_up` for 8 min |
|---|---|---|---|
| `beee6b0` | 889 | 14 | 870 |
| `1aa42f6` | 273 | 206 | 2,460 |
| **Two thirds for rows** | 473 | 72 | 1,490 |
| Also a sixth of the message turns; not kept | 935 | 50 | 1,270 |
| Two thirds, and fewer requests (below) | 231 | 28 | 1,320 |

The last two columns are computed from rounded means. The live runs of seeds 6, 8 and 9 ran once each, on an overloaded machine.

| | Deliveries missing, of about 1,200 | Final copies that differ, of 360 | Polls `catching_up` after 8 min, of 8,400 |
|---|---|---|---|
| `beee6b0` | 106 | 0 | 4 |
| `1aa42f6` | 81 | 72 | 2,020 |
| **Two thirds for rows** | 10 | 11 | 738 |

## Wrong guess

By deliveries alone, `1aa42f6` seemed to need no fix. The live rerun showed the cells.

## Second fix

Most missing cells were text cells, which ranked behind all messages, and cells that lacked a full row. Three rules were added.

1. A relay below half of its bucket requests a message only while its gap timeout runs. That still precedes
   [any gap notice](bug-gap-notice-without-request.md). A radio that does not relay, such as most wiped readers, requests as before.
2. On a single path, a radio's message turn starts with one text cell that a peer may lack.
3. The bits that the messages leave in that turn go to unsent rows, before a digest.

The runs imitate the tester's load and faults for 2,000 s. Each figure is a sum over the seeds after 480 s of quiet:
views `catching_up` / copies missing or outdated / deliveries missing. In the trials, rule 1 also covered radios that do not relay.

| | Seeds 1 to 12 | Seeds 13 to 28 | Seeds 29 to 44, not used for the choice |
|---|---|---|---|
| `beee6b0` | 3 / 31 / 440 | 2 / 86 / 807 | 3 / 57 / 809 |
| `9b6f197` | 25 / 215 / 285 | 29 / 303 / 536 | 34 / 316 / 697 |
| No message turns and no early requests (an undo) | | 9 / 191 / 828 | |
| Rule 1 | 5 / 83 / 173 | 26 / 255 / 425 | |
| Rule 2 | | 28 / 254 / 475 | |
| Rule 1, and unsent text cells never leave the queue | 7 / 125 / 157 | | |
| Rules 1 and 2 | 9 / 79 / 193 | 3 / 102 / 462 | |
| Rules 1 and 2, with message turns at 50% | 1 / 26 / 321 | 9 / 92 / 652 | |
| **All three** | 3 / 26 / 212 | 1 / 60 / 400 | 9 / 77 / 533 |

After 1,080 s, seeds 29 to 44 lack nothing; `beee6b0` lacks 78 deliveries, and `9b6f197` 92 and 22 copies. The test's workload gives
17 / 143 / 4,157 on those seeds, against 63 / 553 / 5,500 in `beee6b0` and 148 / 805 / 4,342 in `9b6f197`. The live case was not run again.

**Cost.** Such a relay waits longer for a message that only a distant holder has, and sends fewer digests.

## Not fixed

Every relaying radio is still at its airtime limit for the whole recovery. About a quarter of its turns' bits go to beacons and to finding differences.

## Tests

These fail without the fixes: `test_backlog_does_not_starve_the_rows_of_a_radio_without_spare_airtime`,
`test_radio_without_spare_airtime_sends_a_status_before_its_backlog` and `test_unsent_rows_get_the_bits_that_a_backlog_leaves`.
`test_overloaded_relay_requests_only_while_the_gap_timeout_runs` covers rule 1.
`test_catching_up_ends_in_eight_minutes_behind_a_backlog` is an expected failure, with 12 views on its three seeds.

**Closed by the new core.** A restarted reader needs no session before it can use a row, and rows are repaired. The expected failure passes unchanged; which of the two mattered was not measured.
The test is `test_catching_up_ends_in_eight_minutes_behind_a_backlog` in tests/field_faults/test_radio_chain_backlog.py.
