# A neighbour that missed its answers starved all other requests

**Found by** the fault search (seed 3004443 with `--fire-day --roster`: `message_stalled`, and `held_message_withheld` behind it).

**Symptom.** A relaying radio held two messages from 2,152 and 2,171 s on. Its child requested both in most of its frames, over a link that delivered 70%.
One was sent after 886 s and the other never, although the relay sent answers in every turn.

**Cause.** The relay's parent received a fifth of its turns, and so requested the same few messages again and again. The queue is FIFO, but two rules overtook that order without a limit:

| Rule | Effect |
|---|---|
| A sender's messages go lowest first, in the indexes that they have in the queue | The index of a higher one, at the head, went to the lowest at each renewal, and was never released. The second item waited for 700 s |
| An owner with over 8 waiting records goes last | It got no answer for as long as any other was due |

**Fix.** On a single path, an owner's messages, receipts or cells go first once they have been requested for three spread times (about a minute) without any of them being sent.
What an urgent message waits for still precedes them. A queue that drains sooner keeps its order, so fault-free traffic hardly changes.

| Runs | Before | After |
|---|---|---|
| The seed: stalled, withheld, undelivered | 7, 1, 23 | 0, 0, 4 |
| 70 fresh chains and canyons of 8 to 26 nodes: undelivered messages, stuck copies | 159, 176 | 116, 149 |
| 41 failing seeds with two other random streams: runs with a stall or a loss without a notice | 10 and 4 | 8 and 1 |
| The same: undelivered messages, stuck copies | 1,385, 1,287 | 1,455, 1,051 |

So the rule removes the unbounded wait, and adds no capacity: most of those runs are [overloaded](stalls-by-cause.md).

**Cost.** Beside another sender's backlog, a single answer can wait a turn longer for each such sender.

**Not done.** A plain round robin among the owners would change the order of every short queue. Among many relays a radio repeats a request at most eight times, so that queue is unchanged.
Within one owner the lowest number still goes first.

**Test.** `tests/protocol/test_answer_fairness.py` has a case for each rule.
