# The price of liveness

**Problem.** Liveness sets took 8% of the turns on `millbrook` and 19% on `morning`. A relay's risk for an owner that was off had risen to the maximum, so each
radio that was switched on called for a round of sets from every relay.

**Design.** Among many relays the risk now doubles in each minute instead of each 1.5, an owner without evidence has a fixed low risk, and no owner adds more to a
set's gain than the risk from which it gets a heartbeat row. A set must remove 0.2 for each bit instead of 0.1.

False gone reports are too rare to tune on: a reader must be cut off while its evidence of an owner is over 510 s old. So the sweeps also sampled that age, for all
pairs of nodes that had been receiving frames for 8 minutes. *Tail* is the pairs in a million above 510 s, without those whose evidence no repeater had.

For 2,700 s, by seed:

| Gain for each bit; miss share; heartbeat risk | `churn` tail | False gone | `churn` position p95 | `morning` position p95, false gone | `millbrook` position p95 |
|---|---|---|---|---|---|
| Before | 112 | 2, 2, 1 | 810, 755, 769 | 755, 0 | |
| 0.3; 0.55; 2 | 315, 438, 191, 142 | 2, 0, 6, 1 | 555, 618, 525, 583 | 327, 1; 344, 2 | 192, 197 |
| **0.2; 0.63; 1.4** | 45, 95, 116, 41 | 0, 0, 0, 0 | 546, 623, 640, 632 | 350, 0 | 204, 207 |
| 0.3; 0.63; 1.5, doubling in 1.3 minutes | 237, 575, 215, 333 | 0, 1, 0, 5 | 483, 571, 530, 600 | 376, 2 | 196 |
| 0.3; 0.55; 0.7, without peer repair | 68, 226, 211 | 0, 0, 2 | 849, 915, 1,009 | | 204 |

A wrong answer outranks 10 s of staleness, so the third row is the default. **It does not remove false gone reports:** whole hours of `churn` and `implosion` had 0 to 4 in the sweeps.
The release has none on three seeds of `churn`, but 0, 9 and 1 on `implosion` (before: 0, 3, 2) and one on `wide`.
More than half of the old evidence is of weak crews whose reports no repeater captures twice in a row. Two cycles and the rounding are then 420 s, and the retry has 90 s to cross the valley.
In `churn`'s minutes of 25% loss, repeaters capture 59% of the report frames.

## Tried and removed

| Change | Result |
|---|---|
| Only a near relay's set, newer than the last echo, counts as an omission | Evidence that no repeater had: 131 to 396 in a million, from 55 to 236. `surge` p99 192 s, from 159 |
| No retry unless turns average 13 rows | `surge` p99 152 s, against 112 on another seed; no change on `churn` |
| An owner takes windows a minute earlier | `churn` message p99 48 to 125 s; false gone 0, 11, 0, 1 |
| Neighbours vouch from 330 s instead of 420 s | Whole hours: false gone 0, 3, 0, 0, 1 against 2, 0, 0; `millbrook` position p95 229, 255, 226 s against 217, 230, 203, because the sets displace repeated rows |
| [Crew reports](crew-reports.md) | False gone 1, 7, 0 |
