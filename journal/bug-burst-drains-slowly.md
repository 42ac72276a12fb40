# A burst of direct messages drains slowly, and delays channel messages

**The regression since `beee6b0` is fixed. The burst still takes 16 minutes.** Found by an independent tester (a model) of the fixes.

With 8 repeaters and no fault, 55 radios each sent 8 short messages to one radio. Two live runs had delivered 309 of the 440
after 900 s, where `beee6b0` had 378 and 381.

## Cause of the regression

A trace classified each message in a turn by its state in the relay's queue. A message that one relay has captured is a *sole copy*,
and that relay repeats it until another is heard with it. In a burst no other relay has room, so the repeats last for 20 rounds.

[Sorting a backlog by number](bug-backlog-sent-out-of-order.md) counted those repeats as due, and so gave them the room of the
same sender's unsent messages. It did the same for overheard messages. These are the sends from 150 to 300 s of seed 1.

| | Unsent sole copies | Repeats of sole copies | Others |
|---|---|---|---|
| `beee6b0` | 149 | 74 | 6 |
| `9b6f197` | 58 | 149 | 38 |

The recipient lacked 50 of those 58, and 2 of the 149 repeats. Six separate reverts of other fixes had found nothing.

## Fix

A repeat that no node has requested follows the unsent sole copies and is not sorted. Sole copies are sorted only among themselves.
Relays without parallel paths have no sole copies, and are unchanged.

| Delivered after 450 s, of 440 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `beee6b0` | 351 | 236 | 363 |
| `9b6f197` | 218 | not run | not run |
| Only the repeats last | 312 | 236 | not run |
| The fix, as first tried | 387 | 293 | 367 |
| Also no lasting demand for [frontier messages](bug-direct-message-stops-midway.md); not kept | 382 | 288 | 359 |
| **The fix, limited to messages and fragments** | 387 | not run | 347 |

At least 436 had arrived after 900 s on seeds 1 and 3, against 1,200 and 1,050 s in `beee6b0`. The live case was not run again.

**Cost.** In a backlog, a sole copy whose first send was lost is repeated later, unless a peer reports the loss.

## Not fixed

The windows bring about one message a second to the repeaters, so the upload alone takes about 8 minutes. The last few percent
then wait for repair by digests, which shares the turns with 440 receipts. The test's p99 is 965 s; it was 1,281 s in `9b6f197`.

## Tests

`test_messages_that_no_relay_has_sent_precede_repeats` fails without the fix.
`test_burst_of_direct_messages_arrives_within_ten_minutes` is an expected failure. Its first version sent during the warm-up,
which the summary omits, and so measured nothing.
