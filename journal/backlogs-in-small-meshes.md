# Backlogs in small meshes

## The problem

The live audit of `crew` failed on three of three seeds: acknowledged messages and calls were still missing after 10 quiet minutes.
`tests/support/audit_workload.py` plays its load and faults in virtual time, and shows the same. We counted, for every frame, which receivers it brought a new record.

**The limit.** At the start of the quiet, 137 to 2,136 bytes were missing somewhere, over eight seeds. A turn holds 78 bytes, and there are two in 3.6 s. So the worst case needs
28 turns, or 50 s. It took over 600 s. The first 300 s of that seed's quiet:

| Use of the turns' bits | Share |
|---|---|
| Records that were new to a receiver | 19% |
| Records that were new to none | 24% |
| Fragments | 12% |
| Rows and liveness | 11% |
| Routes and turn usage | 13% |
| Acknowledgements, grants and confirmations | 11% |
| Summaries, filters and requests | 8% |

The two repeaters, which reach nearly every node, had 51 of the 201 turns, and nine radios had the rest. A third of the used turns had several senders, and 101 of 172 frames in windows were offers.

## The causes

They feed each other, so each has its own file, and no single rule ends the stall.

1. [Every holder offered the same backlog](bug-offers-flood-the-window.md), and took turns for that.
2. [Radios recruited each other](bug-radios-crowd-out-repeaters.md) whenever a repeater was silent, and their turns then silenced it.
3. [Relays sent answers that nobody needed any more](bug-stale-answers.md), and ten copies of each call.
4. [A cell's repair ended at one lost frame](bug-cells-wait-behind-messages.md).
5. In a chain, [a neighbour's summary replaced a relay's own](bug-neighbour-suppresses-summary.md).

Most rules apply only where `SlotGrid.is_small`, or on a single path. Offers at the first lack would implode among hundreds of holders.

## Measurements

Pairs of a reader and a message that are missing, as the mean of the seeds. A few seeds decide each mean, so differences below a half are noise.

| The audit's load, seeds 1 to 8 | After 130 s of quiet | 310 s | 580 s | Cells, 580 s |
|---|---|---|---|---|
| Before | 26 | 15 | 2.0 | 11.4 |
| Only the rules for offers, without the first lack | 30 | 14 | 0 | 4.4 |
| Only the rules for answers and calls, with some rejected ones | 19 | 1.2 | 0 | 0.5 |
| All but the last row of the next table | 3.6 | 1.6 | 0.4 | 0 |

The live audit still failed then, on a draw in which the busiest sender is also the one with the full ring. We replayed that record with `audit.replay`, on seeds 1 to 4:

| Each row adds to the one above | The sender's pending messages after 800 s | Missing after 120 s of quiet | 300 s |
|---|---|---|---|
| Offers, answers, calls and cells | 58 | 194 | 110 |
| No turns for offers | 55 | 213 | 68 |
| A short lease under a repeater | 51 | 106 | 31 |
| No borrowed turns there, except for an own backlog | 27, and 40 in a second run | 27, and 98 | 2, and 25 |
| The own backlog first, without acknowledgements; 8 seeds | 10 | 12 | 1 |

**The live audit,** one run each on an overloaded machine, which dropped 1 to 4% of the frames:

| Seed | Deliveries missing after 120 s: before, after | After 600 s | Pairs of a call and a reader |
|---|---|---|---|
| 1 | 327, 30 | 5, 0 | 4, 0 |
| 2 | 307, 156 | 65, **1** | 2, 0 |
| 3 | 209, 64 | 12, 0 | 2, 0 |

Seed 2 passed in a later run that dropped 2 frames, but it also passed in one more run before the changes, so single runs decide little. Two replays of the record that failed had delivered everything after 590 s.
They show up to twelve radios relaying for three minutes after the last heal, some of them to pass on a silent owner's row. Not tried: no such lease under a repeater of a small mesh.

**Perhaps a cost.** In five runs with these rules, five stopping radios had their last status announced as missing, against one in four runs before. The three that we looked at were still pending at the stop.
Fewer radios now relay and acknowledge, but other rules changed too, and this is not traced.

**The fault search,** on fresh seeds from 9800000, against `74443c7`. The other changes of the day are included. Each cell has the figure before and after.

| Cases | Failed | Did not converge | With a wrong answer |
|---|---|---|---|
| 10 medium | 9, 6 | 3, 2 | 1, 0 |
| 15 small | 4, 4 | 2, 2 | 1, 1 |
| 30 small, `--fire-day --roster` | 7, 7 | 4, 3 | 0, 0 |
| 50 tiny, `--fire-day --roster` | 5, 4 | 1, 1 | 0, 1 |

These runs had no extension, so they count no stall. In the small ones, the geometric mean of the median delay rose by 30%, which is not traced.

## Rejected

| Option | Result |
|---|---|
| A long record waits for a turn in which it fits whole | No gain on the audit's load |
| Answers and pushes that were overheard go last | No gain |
| Answers go last at a leaf, for a relay that is no peer, or if the message has a receipt | No gain |
| Radios send every request in an idle window | No gain |
| A relay listens for a lap before it borrows a lost turn again | No gain, twice |
| Repeaters never change their colour, and radios avoid it | 110 to 41 by itself, and nothing beside the short lease |
| Two colours are reserved for each repeater | The sender's backlog took longer |
| The lease grows with the time for which a radio has had children | 24 after 300 s, and more stalls in the fault search |
| Answers in round robin among owners, and requests ahead of answers | 74 against 55 missing messages in 12 chains. Successive messages of a sender share most of their headers |

## What is left

The rules help where a repeater can do the work. **Chains and meshes of radios gain only in cells.** In 12 hard seeds of the fault search, the geometric mean of the missing pairs in the final quiet
went from 53 to 37 for cells, and from 60 to 70 for messages. Variants that differ in nothing relevant give 55 to 74.

There the limit is airtime. A radio may send for 10% of the time, and a spent one accrues a turn of 100 bytes in 12 s. In seed 9100096, the six relays in the middle of the chain had 1 to 7 s left of their 54 s, and each
must pass on over 500 messages. At five in a turn and no loss, that is 20 minutes. Of all turns' bits, 29% were new to a receiver. More needs a shorter header or more airtime, not another order.

In seeds 9106364 and 9102990 of `--fire-day --roster`, radios still recruit each other faster than leases end: see [that bug](bug-radios-crowd-out-repeaters.md#open).

## A second attempt

Each variant was forked from one simulation at the end of the faults, on 8 to 11 hard seeds of 20 to 70 nodes. The figures are missing pairs after 300 s of quiet, as the geometric mean without and with the change.

| Change | Messages | Text cells | Kept |
|---|---|---|---|
| Radios that hear each other's reservations divide the window. Up to ten had sent in each, since any echo resets the backoff | 73, 25 | 67, 40 | Yes |
| Requested cells get as much of a turn as mail, and displace summaries | 35, 21 | 81, 54 | Yes. Rows: 204, 231 |
| A third of the estimated interference while the repeater's turns are full | 25, 25 | 40, 53 | No |
| No such estimate and no failure count at all, on links above 2 dB | 50, 31 | 134, 139 | No: an upper bound, which would strand weak radios |
| Recruiting costs more for each relaying radio nearby | 50, 50 | 134, 150 | No |
| Radios offer no stale rows, and no node compares rows during a backlog | 31, 35 | 81, 81 | No |
| Radios avoid the repeaters' colours, which are mentioned more often | 14, 19 | 73, 83 | No, although it gained after 1,200 s |
| A link below the sensitivity costs far more | 2.1, 2.7 | 4.9, 6.2 | No |

One seed decides much of the first row. So recruitment is not what limits these meshes, as we had thought.

**The limit.** Two kinds of stall remain in the traces.

- A canyon of 50 nodes has turns of 78 bytes, and each inner repeater one in 14 s, since it shares eight colours with two repeaters on either side and their radios.
  Routes, liveness and acknowledgements take half of that. So a hop carries under 3 bytes a second, and a ring of short messages needs a quarter of an hour.
- A group's only link delivers 10 to 20% of the frames, and its radio has no airtime left. About four of its turns then arrive in five minutes.

**The fault search,** on about 4,450 fresh seeds outside duty cycle limits, had stalls in 34 of 300 medium cases before. With the first row and [the rules against luck](bug-repair-waits-for-luck.md), it had 19 of 316.
In small and tiny ones the count rose from 5 to 16. Lost messages that wait for a holder fell from 9 to under 4 at the same time, so some may only have changed their kind.

On 26 further medium seeds with `--fire-day --roster`, and with all changes, messages were missing after 300 s of quiet in 5 instead of 7, and after 1,200 s in none instead of one.
Cells were still missing after 1,600 s in two, against one.

**The live audit** then passed on `crew` with seeds 1 to 3, and on `district` with seeds 1 and 2. One run of `crew` needed 590 of its 600 s.
