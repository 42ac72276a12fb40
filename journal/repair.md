# Repair: summaries, filters and requests

## The problem

Repair had five mechanisms. One solved digests for the missing record, and a false solution recurred for ever, so a reader
stopped receiving a sender's messages without a notice ([the bug](bug-false-digest-solution-recurs.md)). None had an argument that it ends.

## The design

Records are indexed by topic (a channel, an address, all cells, everything) and by time. A relay sends salted hashes of ranges. A node that
differs sends a salted Bloom filter of that range, and holders offer what the filter lacks. A reader that knows the numbers it waits for
requests those. Nothing is solved for, and every hash has a new salt. `sync/repair.py` has the argument.

The argument has two limits. A node keeps only its newest 12 differing ranges of a topic, so lasting differences there hide older ones.
And a converted ring has no proof of eviction, so a radio's evicted message can differ for good.

## Measurements

`millbrook`, seed 3, one hour. Each row adds to the one above; the changes within a row were not measured separately.

| Version | Message p99 (s) | Position p95 (s) |
|---|---|---|
| Sessions (`f06650b`) | 44 | 622 |
| The first with the new core and repair | 130 | 1,392 |
| Retries only for a peer that lacks the record; delayed offers; no liveness sets in a cold start | 51 | 281 |
| Receipts stay out of busy windows | 50 | 276 |
| Headers go with an answer; a budget for answers | 40 | 290 |

One seed's message tail varies by about 10 s between versions that differ in nothing relevant. [Benchmarks](../docs/benchmarks.md) has the present figures.

## What failed

- **Every relay retried every message,** because a retry count started at 1. Messages took 41% of the turns' bits.
- **Offers imploded.** In a cold start hundreds of radios hold what one relay lacks, and all sent it in the windows. A holder now waits for a time whose
  probability doubles with each echo time, and among many relays only after several laps of lack.
- **A summary for each recipient** does not fit at 640 addresses. Unchanged topics recur in blocks of 16, one hash each.
- **A receipt for each message** filled the windows during a burst of replies. Receipts cover a run of numbers.
- **Requests by number were ambiguous** after a lost disk, and got the other branch's message for ever. They name the session if the reader holds such a number.
- **Relays answered each other's filters of silent owners' rows without end,** because they disagree on who is silent, and returning radios offered the
  rows of owners that only seemed silent. In `churn` that took 12% of the turns and about 600 records in the windows every 300 s, and a shutdown
  notice waited 105 s behind them. Now only a summary causes a relay's filter of that topic, and a returned node waits.
- **A relay's own backlog** waited in the one queue behind 100 answers: 1,950 s for 128 messages, against 450 to 800 s before. Putting it first gave 1,270 to 1,470 s. That is open.
- **A walk-in's identity** came only with the general repair of cells, so its messages waited up to 1,500 s. A reader now requests it.
- **A comparison of all rows spread through a busy mesh.** A radio that had just become a relay had seen no row change, and summarized the rows. Changing rows
  never match, so filters caused filters, and radios offered thousands of cells. Two of four `morning` runs collapsed to a message p99 of about 1,000 s.
  We first blamed the answer budget, and removed it. Now every node ignores that topic while it hears new rows.

## The answer budget

Newcomers in `morning`, and returning radios in `churn`, lack many messages. Answers to them took a quarter of the turns, and starved rows and with them
evidence. Among many relays, answers that displace rows now spend a budget of 30% of the turns. Seeds 1, 2 and 3, with only that difference:

| | Without | With |
|---|---|---|
| `churn`, message p99 (s), seeds 1 and 2 | 390, 77 | 101, 86 |
| `churn`, false gone reports, seeds 1 and 2 | 40, 3 | 1, 5 |
| `churn`, position p95 (s), seeds 1 and 2 | 1,527, 1,683 | 1,416, 1,376 |
| `morning`, message p99 (s) | 75, 66, 198 | 82, 95, 68 |
| `morning`, position p95 (s) | 1,037, 1,058, 1,159 | 911, 1,010, 1,098 |
| `morning`, catch-up p99 (s) | 308, 394, 339 | 344, 364, 425 |

It does not bind on `millbrook`. At 15%, `morning`'s catch-up took 885 s, and `churn` left up to 0.8% undelivered.

## Rejected after measuring

Each is compared with a version that gave a message p99 of 54, 43 and 40 s on `millbrook`.

| Option | Message p99 (s) | Position p95 |
|---|---|---|
| Two headers beside each pushed channel message | 67, 44, 45 | 7 to 24 s more |
| Vouching for a neighbour after 420 s instead of 300 s | 51, 52, 40 | Up to 23 s less. Its effect on false gone reports was not measured |

## Repair after a ring overflows on several disks

In 32 random runs with 290 messages and a few lost disks, 10 still had repair traffic 15 to 25 minutes after the last fault, even with a first, narrower fix. There were three causes.

- A relay requested evicted messages for which no ring is proof. A tighter bound in `GapPolicy._is_below_ring` gave a loss without a gap notice, so the guess
  now ends only the requests on other nodes' behalf. Those also stop at their longest interval.
- Each such request queued all 128 headers again. The lowest go first, so the messages that the requester really lacked were never sent. A relay now gets no
  such answer, and a radio one in a catch-up time.
- A radio offered a message that another chain had evicted, and got no proof, because the ring's numbers were dense.

## Open

A message that only a radio holds, and that no later one links to, is found only by a relay's random sweep. That took over 700 s in one soak seed, before the sweep's [bias](wrong-answers.md#fixed) was removed.

All 32 runs above were quiet after the fixes. With later transports, two or three failed at a time:

- Messages still crossed 15 minutes after the last fault (seeds 18, 27, 29). In seed 27 a radio lacked two headers of the ring, so it kept offering two evicted messages.
  Each offer is answered with all 128 headers, once in a catch-up time, and 5% of them are lost. It ends, but can take several rounds.
- A reader gave a gap notice for a message that the sender held (seed 7). The seed passes since [the wait follows repair](wrong-answers.md#fixed).

Seeds 0 to 39 then passed, so none is marked. Other collisions can bring the first back.
