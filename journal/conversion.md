# Converting the records of earlier releases

**Problem.** The core has one stamp and one chain of messages for each disk. Formats 1 to 5 have sessions, three kinds of
stamp, numbers that start again in each session, and a link for each recipient. Each node converts its own disk, at its own
time, and all holders must end with equal records, or their digests differ for ever. A direct message must keep its id, which
is its nonce. `storage/conversion` does this in the first transaction of a boot.

## Cells

A converted stamp is negative, so every new write outranks it, and its epoch, 2^20, is above those in the page's log.

The plan was the old stamp minus 2^48. That keeps the truncation of formats 3 to 5, which gave two writes of format 1 one
stamp, so a restored backup could revive the earlier. Format 1 now gets 45 bits of the same code, a truncated stamp goes to
the top of its interval, and all others lie above. Shutdown notices are dropped after their cells are taken: a later boot
changed no stamp, so nothing could outrank a stale notice.

## Messages

| Option | Result |
|---|---|
| Unlinked records, delivered as "order unknown" | Loses the order of pending messages, and a new message overtakes them. |
| Links by the record alone | No old record names the last message of the previous session, so a walk back from a new message misses some. |
| The holder supplies that link (chosen) | Copies differ. The stamp codes how much the holder knew, and the sender's is the highest, so the ordinary merge converges. |

- The chain id is the old history id. A loss that `5bce3e4` wrongly inferred gives no reset, unless a message was sent after it.
- What a reader has passed becomes one `Gap`, with the ids from its inbox. Anything in it is a duplicate or is delivered late.
- A ring is cut to the newest 128 messages, as promised. The old holders kept 128 for each session and recipient.
- The sender writes a `LOSS` cell, so that readers give up on an evicted message that an old link names.

No choice of fields avoids a change in `core/inbox.py`: it compares numbers across sessions to find forks and to bound gaps.
With a negative stamp, only the chain id proves a fork, the tip does not move back, and a gap excludes the message after it.

## What random upgrades found

Each release ran 5 nodes through random sends and crashes in virtual time. Its disks were converted and booted in random order,
with more sends and crashes, and every inbox was compared with the sends. The fixtures had passed before any of these.

| Wrong guess | Symptom | Now |
|---|---|---|
| Two links are enough | 3 of 96 runs delivered a message after a later one | The highest old link to each session stays, up to 7 |
| A holder's list of sessions is in order | It is in order of discovery; a wrong link won at all nodes, and a cycle stopped one | Only the sender's list counts, and a cycle ends in a gap notice |
| A reader's cursor covers what it has passed | It omits messages to others, so a link to one gave a false gap | The links of delivered messages count as passed |
| The better copy always spreads | Each echo of the relay's copy cancelled the sender's offer | An older copy is no echo |
| A full ring of headers may answer a request | Relays requested evicted links without end, and the answers starved all sends | No such proof for a converted ring |
| Receipts spread by repair alone | With rings of 160 to 290 messages, 4 of 5 runs lacked some after 2,300 s | A reader sends them again |
| One receipt for each message | 80 pending receipts delayed messages, and 1 of 5 runs got gap notices | One for each run of deliveries |

At the end, 155 of 160 runs (40 seeds; three releases, and `dd29bf4` upgraded by `f06650b`) had every message once, in order, with
its receipt and no notice, a median of 170 s after the last start. Four gave gap notices while all other nodes were off, and
one is the first limit below. In 10 runs with 160 to 290 messages of a sender, every message arrived once and without a notice.

## Limits

- The migration of `f06650b` linked undelivered messages of `dd29bf4` in a holder's order of discovery. If that holder's copy
  reaches a reader before the sender's, two sessions can still be delivered out of order.
- In 2 of the 10 long runs, a sender lacked 4 or 5 receipts after 2,300 s, although the relays held them. Its topic still had
  dozens of other differences.
- A converted message that no relay has after the usual timeout gets a gap notice even while its sender is heard. It follows late.
- As after any restart, a reader can get a gap notice for evicted messages that were all addressed to others.
- The key that a walk-in's message carried, and the last message to each recipient, were dropped [at first](bug-upgrade-drops-last-message.md).
