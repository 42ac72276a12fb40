# A chain of radios recovers slowly from restarts with a backlog

**Fixed for messages. Open for cells, which recover more slowly than in `beee6b0`.** Found by an independent tester (a model)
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

## Fix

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
| Two thirds, and fewer requests (below); not kept | 231 | 28 | 1,320 |

The last two columns are computed from rounded means. The live runs of seeds 6, 8 and 9 ran once each, on an overloaded machine.

| | Deliveries missing, of about 1,200 | Final copies that differ, of 360 | Polls `catching_up` after 8 min, of 8,400 |
|---|---|---|---|
| `beee6b0` | 106 | 0 | 4 |
| `1aa42f6` | 81 | 72 | 2,020 |
| **Two thirds for rows** | 10 | 11 | 738 |

## Wrong guess

By deliveries alone, `1aa42f6` seemed to need no fix. The live rerun showed the cells.

## Next option

A node below half of its bucket could publish no message request until the gap timeout runs. That measured best, but it was not
checked against [the losses that requests prevent](bug-gap-notice-without-request.md), or for a node that never has spare airtime.

## Test

`test_backlog_does_not_starve_the_rows_of_a_radio_without_spare_airtime` fails without the fix.
`test_catching_up_ends_in_eight_minutes_behind_a_backlog` is an expected failure. Over seeds 1 to 6 it counts 14 views in
`beee6b0`, 98 in `1aa42f6` and 57 now.
