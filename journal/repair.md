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

## Rejected after measuring

| Option | `millbrook` message p99, seeds 1 to 3 | Elsewhere |
|---|---|---|
| A budget of 15% of the turns for answers that displace rows | 54, 43, 40 | `morning`: position p95 875 to 587 s, but message p99 69 to 184 s and catch-up 316 to 885 s; seed 2 left 1.8% undelivered. `churn`: 0.8% undelivered |
| With it, two headers beside each pushed channel message | 67, 44, 45 | Position p95 rose by 7 to 24 s |
| With it, vouching for a neighbour after 420 s instead of 300 s | 51, 52, 40 | Position p95 fell by up to 23 s; its effect on false gone reports was not measured |

A budget starves mail exactly when readers return, and mail matters more than positions. Newcomers in `morning` each lack all earlier channel
messages, and answers to them take a quarter of the turns. That needs a cheaper answer, not a cap.
