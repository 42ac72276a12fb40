# Without a repeater, repair is slow after many restarts and wipes

**Open.** Found by an independent tester (a model), core: three radios lacked 41 to 56% of their deliveries after
1,300 s of quiet.

## Cause

A radio may use 10% of the air, which is about 75 bit/s of entries. A crash costs it 10 s of its balance, since the
last frames may not be on disk, and a lost disk costs all of it. With a crash every 400 s, no balance is left for a
backlog. Requests and inventories for a dozen scopes then take about half of each turn.

This is a cost of [keeping the airtime limit across restarts](bug-restart-exceeds-airtime-limit.md). `5bce3e4` gave each boot
54 s of airtime. Over six in-process runs it lacked 16 copies after 300 s of quiet, where this code lacks 157.

## Tried

Rows had no room in those turns, so each owner announced its session every 15 s, and every turn carried the
announcement, its acknowledgement and a beacon. [That is fixed](bug-overload-collapse.md), but it made the backlog
no shorter: 141 copies were missing before.

A relay below half of its bucket now sends requested messages before digests, requests and rows in 70% of its turns, at the cost of
slower rows meanwhile. These are the copies that are missing in the test's workload, summed over seeds 1 to 12.

| After quiet of | 120 s | 300 s | 600 s |
|---|---|---|---|
| `5bce3e4`, which exceeds the limit | 453 | 162 | 68 |
| Before | 1,021 | 599 | 149 |
| **Messages first** | 918 | 392 | 0 |
| Also no windows while the relay has a backlog; not kept | 869 | 361 | 3 |
| Also a sync after each frame, so that a crash costs 1 s; not kept | 942 | 420 | 7 |
| No airtime limit at all | 182 | 0 | 0 |

So airtime alone cannot meet the two minutes: repair itself is too slow for a wiped reader of 100 messages.

## Option not tried

While the balance is low, repair one scope at a time, and keep a request until it is served.

## Test

`test_radios_with_spent_airtime_exchange_their_messages_in_two_minutes` is an expected failure.
`test_relay_without_spare_airtime_sends_requested_messages_before_rows` shows the partial fix.
