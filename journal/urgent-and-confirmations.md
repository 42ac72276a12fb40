# Urgent messages, emergencies and confirmations

## The problem

An evacuation order read "acknowledged" whether 10 or 0 of 10 members had it. Asking for replies made a storm of 150 direct
messages, behind which calls for help waited for up to 578 s. This entry covers the records, the rate bound, the
call frames and the confirmations. [The first transport for calls](lean-transport.md#urgent-records) took up to 49 s.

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

## Call frames

The test is harder than `mayday`: a warm mesh of 640 nodes, an order, 150 replies, three repeaters off, and 13 random callers in 120 s,
two thirds of whom call the 70 readers of `#command`. It ran on three seeds of Millbrook and on a new valley. A call's time is that of its last reader.

**Where the time went.** The uplink took 4 s at the median and up to 43 s. The wrong guess was that it was the main cause: half of the repeaters
had a call only after 17 s, and up to 58 s. Up to eight repeaters sent out of turn in one slot, and each reached one or two others. Those frames also
jammed the turns that carried the next call.

A run takes a minute, so the rules were searched in a throwaway model: the recorded senders of a storm, the product's gains and capture rule, and 4,000 calls
in 4 s. An evolution strategy tuned a log-linear probability of a frame, and the rules keep the terms that mattered.

| In the model, 13 calls | Frames of repeaters, out of turn | p50, p99 (s) | Over 30 s |
|---|---|---|---|
| A first guess, with many frames | 159 | 28, over 45 | 46% |
| Tuned: nearly only the first repeater sends | 35 | 17, over 45 | 6.7% |
| A turn without the call prompts a frame | 32 | 17, 40 | 4.7% |
| **Holders leave the window to calls** | 38 | 14, 31 | 1.3% |
| They leave one turn slot in place of the window; two | 56; 68 | 17, 42; 17, over 45 | 5%; 12% |
| They leave the window and the report slots | 36 | 12, 29 | 0.8%, but 80% of the reports are lost |
| Relays skip half of the turns in which they have no call that is still spreading | 37 | 14, 36 | 3.1% |
| They lower such a turn by 6 dB; by 10 dB | 38; 37 | 14, 31; 15, 34 | 1.3%; 2.0% |
| Radios near a reader repeat the call at 0 dBm | 44 | 14, 32 | 1.8% |
| Nodes react at once, not after half a round | 54 | 14, 34 | 1.9%, against 2.5% for that version |

A single call can afford many frames: none of 400 then took over 30 s. Calls that overlap cannot, so the probability in a turn slot falls
with the cube of the calls that a node holds. Silencing turns speeds the repeaters up, but a weak reader hears only one turn in four, and needs them all.
Around the chosen weights the result is flat: some forty variations stayed between 1% and 2%.

| In the product | Calls | p50, p90, max (s) | Over 30 s |
|---|---|---|---|
| Before | 52 | 21, 40, 63 | 16 |
| Call frames and the reserved window | 156 | 13, 27, 56 | 8 |
| A predecessor is a call of its own, and a header follows each call | 156 | 13, 24, 50 | 7 |
| An exposure limit of 10, not 6: turns had dropped a call after 15 s | 156 | 13, 24, 56 | 7 |
| Fewer frames; a receipt ends a call; turns order calls by exposure, not in a round robin of owners | 156 | 11, 22, 44 | 4 |

The last row also had a newer transport. What remains is mostly four or more calls within 10 s: a turn holds three, and the window one.
On a valley that no search had used, the final code took 12, 20 and 26 s over 78 calls. On `mayday`, cut to 2,200 s, the slowest calls of seeds 1 to 3 took 20, 19 and 24 s,
with the longer reservation.
Two things failed on the way. A radio's frame that also carried calls which the relays had made its neighbours carry those too.
And when every node's reservation ended in one round, 63 senders took the next window, so each node draws its length.

The reservation delays routine messages: 300 s after the order, the coordinator had 77 of the 150 replies, against 95, and on `mayday`
the p99 of acknowledgements rose from 215 s to 350 to 390 s. Those runs reserved 6 to 12 rounds. The model gives this trade, and the product now has 4 to 8 rounds, or about 35 s:

| The window is reserved until this long after a call | 50 s | 35 s | 25 s | 18 s | 40 s, but a tenth of the senders ignore it |
|---|---|---|---|---|---|
| Calls over 30 s | 1.2% | 1.4% | 1.9% | 2.8% | 1.7% |
| Routine frames lost from the windows of 200 s | 78% | 71% | 61% | 44% | 60% |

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

### Two orders

A report has room for one id, so the second order waited a cycle, and then for the first one's repeats: 277 confirmations after 300 s, against 577.
Two ids take 104 bits of a report's 96. A joint item has the XOR of 40-bit hashes of up to four ids, and is no longer than one id. The receiver tries the
57 sets of the reporter's six newest orders, so it is mistaken once in 2^34, less often than two boots draw one session id. A relay that lacks one of the orders
cannot read the item, so every third attempt names one order.

With two orders to 599 radios, both had 589 to 598 confirmations after 300 s on four valleys, and 575 to 594 in a storm with three repeaters off.
The two sets take 25 to 30% of the turns meanwhile. The joint item and the larger share were not measured apart.

### Old orders

In the audit's replay at 640 nodes, orders that were 20 minutes old still took 10 to 18% of the turns. Each relay that lacked a member requested it, and a radio that
missed its echo repeated its confirmation in every second report. Among many relays, requests and the share now fall with the square of the age beyond 10 minutes, and
a radio skips 1, 4, 9 and more reports. A request of the sender itself is passed on at the full rate.
Forwarding only towards the sender was not built: by a rough estimate, ids and first-hand members are over half of the bits, so it would save about a fifth.
