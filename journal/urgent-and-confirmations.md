# Urgent messages, emergencies and confirmations

## The problem

An evacuation order read "acknowledged" whether 10 or 0 of 10 members had it. Asking for replies made a storm of 150 direct
messages, behind which calls for help waited for up to 578 s. This entry covers the records, the rate bound and the
confirmations. The transport's priority for urgent records is separate.

## The rate bound

A stuck button must not stop the mesh, and a real second call must pass. One token bucket does only the first: the button
takes every token as it comes. So a repeat of a recent call may use only 3 of the 6 tokens, and a different text finds
the other 3. The bucket is a time on the mesh clock, stored with the write, so a boot loop gains nothing.

Sending a call beyond the bound as a routine message was rejected, unmeasured: the caller would believe that it went first.

## The emergency cell

It is a third text cell, so the full row's hash, the shutdown notice, repair and the checkers cover it without new rules.
Client kinds must be dense for the checker's arrays, and 4 to 8 were taken by the protocol's own kinds. Renumbering those in record
format 7 took one small conversion; a second numbering for clients would have stayed in the core. The text hash of
an owner without an emergency is unchanged, because stored shutdown notices hold it.

## Confirmations

Designs rejected on paper:

| Design | Why not |
|---|---|
| A receipt from each recipient | 600 records of about 10 bytes, each sent by several relays, and then repaired: the reply storm again |
| The set as an ordinary record | It changes at every relay for minutes, so every summary of its topics would differ |
| A short hash instead of the message's id | After a lost disk two orders share a number. With 16 bits, one of 600 reports collides in 1% of such cases |
| A refresh that the sender floods | It needs a round number, which a lost disk repeats, and it stops while the sender is off |

The design is a grow-only set of addresses under the message's whole id. Only a delivery adds a member, so safety needs no timing.
Progress has one rule: a relay or the sender that lacks a member requests it, with exponential backoff up to 300 s, and whoever
has it sends it. Requests stop when every missing recipient is gone and no node has returned for 15 minutes.

The floor is the report cycle: 173 to 187 s with 640 nodes. A recipient that loses one report misses 300 s about half the time.

Each row is one order to 599 radios, sent at 350 s of a 640-node valley with 40 repeaters, on one seed. Times are seconds from the send.

| Version | Cycle | p95 at a repeater | At the sender: p50, p95, p99 | Confirming reports that also have a row |
|---|---|---|---|---|
| Own bit and 4 preceding addresses, 60 bits | 173 | 323 | 124, 334, over 450 | 53% |
| Recipients also carry up to 2 overheard confirmations that no turn has echoed; extra frames and windows repeat the own one | 173 | 191 | 113, 211, 351 | 42% |
| 57 bits: no implied-field flags, 3 preceding addresses (the transport changed too) | 187 | 214 | 116, 252, 308 | 54% |

The wrong guess was that the way from the relays to the sender would be the slow part. It adds 10 to 20 s. The tail was the uplink:
8% of the first reports reached no repeater, and about 3% of the radios lost the second too, since a weak radio loses every slot that it shares.
A stronger neighbour that has overheard it does not. The two changes of the second row were not measured apart.

The cost is not "almost no air". For 300 s, the sets take about 14% of the turns' bits, and 1.6% in the next 150 s. A report has 96 bits, so the
confirmation displaces the predecessors' fixes, and often the radio's own: 54% of those reports have a row, against 90% otherwise.
So an order to everyone delays about a third of the positions by one cycle. Relays pass most members on several times, although only the
sender needs them; sending them only towards it is the next thing to try.
