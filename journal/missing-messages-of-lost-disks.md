# What the fault search's findings on missing messages were

**Problem.** 4,640 seeds had `loss_without_gap_notice` in 7 cases outside duty limits and 12 at a duty cycle of 0.01, and none was traced. The name suggests that a reader skips a message in silence.

**Method.** We logged each send, merge, request, notice and wait of the sender concerned, at every node, on the code of 0.6.0 before these fixes.

## `loss_without_gap_notice` and `undelivered_predecessor`

None of the 18 traced seeds skips a message of the same disk. In each, the sender lost its disk, a later disk's message was delivered, and the lost disk's message was still at a holder after 20 minutes of connection, or 2 for `undelivered_predecessor`.
The checker reports such a stall as a loss even after a reset notice. We kept that, and its finding now says whether there was one.

| What the reader knew | Seeds |
|---|---|
| It had given a reset notice. It was working back through the links, or none named the missing one, so that only a summary could find it | 3004230, 3002238, 3000154, 3001571, 3001254; limited: 3003272, 3002497, 3002857, 3004675, 3004453, 3003998, 3002036, 3003485, 3001645 |
| Its reset notice came 8 minutes later, with the first sign of the loss | limited: 3004283 |
| It had no sign of the lost disk, which is an [undecidable case](../docs/guarantees.md#undecidable-cases) | limited: 3001318, 3003100, 3003554 |

A gap notice cannot replace the reset notice here: the reader knows no number to name, and the message still exists. What is broken is the speed of repair, as in [a limited group](bug-limited-lost-disk-message-never-arrives.md) and in [small meshes](backlogs-in-small-meshes.md).
In seed 3002238 the sender itself had the awaited answer in a queue of 30 to 40 records, and sent 110 bytes every 13 s.
We did not find why the limited cases rose from 2 to 12. Seeds 3001642 and 3001312 are not traced.

**The invariant** is in `core/inbox.py`: no message enters the inbox, unless marked late, before each earlier one of its disk for this reader has entered it or has a gap notice. The core cannot assert that, because only the sender knows its messages.
`tests/protocol/test_inbox_search.py` asserts it against the sender's true history. That search found [a real skip](bug-gap-from-zero-covers-another-disk.md), which no seed of the fault search had shown.
Its first two versions, which mixed all actions of three nodes at random, found nothing in 10,800 histories: a skip needs a backup, sends on both disks, and a timeout in one order.

## The other findings

| Finding | Seeds | Cause |
|---|---|---|
| `message_reordered` | 3005334, 3003658 | [Missing marks](bug-unmarked-message-out-of-order.md) |
| `message_reordered` | 3004195 | The checker counted a delivery to a lost disk of the reader as one before the reset notice |
| `held_message_withheld` | 3004443 | A relay had the answer queued for 1,000 s, because a sender with over 8 queued records yielded to all others |
| `held_message_withheld` | 3003149 | The reader's requests reached only its child for 1,650 s |
| `held_message_withheld` | 3000498, 3000697, and 6 limited seeds | The reader kept requesting a predecessor, within the waits of rule 15. We did not trace why the answers were slow |
| `avoidable_gap_notice` | 3001626, 3002238, 3004360, 3003949, 3000697, 3003573, 3002577 | [A slow holder](bug-gap-notice-for-slow-holder.md). The readers had waited for 290 to 1,190 s. In 3001626 the holder was a radio, whose offer waited behind others and was dropped |
| `avoidable_gap_notice` | 3000409 | After a night off and three revocations, the reader accepted no frame for over 15 minutes, and gave up as if no node were in range |

**Wrong guess:** that a relay's answer with only a header withdraws a radio's offer of the body. A header is no echo of a body.

## Fresh seeds

518 meshes of up to 12 nodes from seed 4100000, outside duty limits, two thirds with `--fire-day --roster --season`. The later code has the first of these fixes, and other changes of the same day.

| Code | Failed | `loss_without_gap_notice` | `message_reordered` | `avoidable_gap_notice` |
|---|---|---|---|---|
| Before | 34 | 1 | 0 | 2 |
| After | 27 | 1 | 1 | 0 |

That is too few to show a gain. Both later findings were real, and are fixed: [a revoked sender's loss](bug-revoked-sender-gives-false-reset.md) and [an order beside a gap](bug-gap-from-zero-covers-another-disk.md).
The search of one reader's inputs was still finding one failure in about 7,000 histories when we stopped, each with a rollback and a joined channel.
