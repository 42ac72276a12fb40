# On hills, thousands of running radios were reported gone

**Found by** a model tester, who put Millbrook on the bundled `jacksboro` terrain. No fault is needed.

**Symptom.** 3,342 false gone reports in one run, nearly all at one crew and one truck.

**Cause.** A relay sends a liveness set when its readers' evidence is old, and it counted the sets that it overheard as sent to them.
On a summit it overhears 18 repeaters, and so sent a set in 5% of its turns. The crew behind the ridge heard only that one.

**Fix.** Among many relays, each also keeps the newest evidence of each owner in its *own* turns. From an age of 7 minutes that is a risk like
any other, so the existing choice of sets and heartbeats renews it, whatever the relay overhears.

Whole runs. The scenario's own seed is 13 for the hills and 3 for `millbrook`.

| Variant | False gone, hills 13 and 1 | Message p99 (s) | Position p95 (s) | Liveness airtime | `millbrook` p99, p95 (s) |
|---|---|---|---|---|---|
| None | 3,342, not run | 146 | 1,779 | | 32, 198 |
| Any evidence under 7 minutes old ends the risk | 0, 0 | 108, 167 | 1,648, 799 | 2.6% | 25, 203 |
| The same from 8 minutes | 0, not run | 128 | 1,743 | 2.3% | |
| **The gain grows with the minutes renewed** | 0, 0 | 96, 134 | 1,529, 801 | 2.6% | 29, 198 |

**Wrong guess.** That any set under the limit would do. In a unit test the first variant chose the oldest one, which is the shortest, and sent it again
every minute. Whole runs did not tell the two apart. The message delays differ by less than those of two seeds do.

**The fix first slowed meshes in which radios boot.** An owner without evidence had the highest risk, so each radio that was switched on got a heartbeat from
every repeater. `millbrook` could not show that. Such an owner now starts with no risk. Seed 1, one run each:

| Variant | `morning`: position p95, map fill p95 (s) | `churn`: the same, and false gone |
|---|---|---|
| 0.5.0 | 518, 1,313 | 1,061, 1,765, 1 |
| The first fix | 757, 2,007 | 1,453, 2,085, 0 |
| **No risk without evidence** | 603, 1,277 | 1,358, 2,039, 0 |
| That, and a quarter of the gain | 576, 1,322 | 1,168, 1,809, 1 |

**Cost.** Positions are 16% staler on `morning` and 28% on `churn`, and as before on `millbrook`. The last row costs less, and had no false report on the hills either.
It was not taken, because it leaves a reader behind a ridge fewer sets before its timeout, and one run cannot show that they suffice. [Later runs](price-of-own-sets.md) suggest that they do not.

The map and the messages were also slow on hills, because turns were paired and zones estimated by distance: see [measured links](measured-links.md).

**Tests.** `test_radio_that_is_switched_on_calls_for_no_heartbeat`, `test_relay_renews_the_readers_that_hear_no_other_relay`, and tests/field_faults/test_hills.py, which had 19 false reports.
`test_sets_renew_a_weak_reader_while_another_partition_ages` required that overheard rows end the need for a heartbeat, which is this bug. Its rows are now the relay's own.
