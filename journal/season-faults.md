# The faults of a season

**Problem.** Model testers found lost messages and lost calls for help in 0.5.0 that 10,000 seeds had not. Their triggers were long sequences: a message
that leaves the ring while its reader is away, a backup with pending messages, a clock that ran ahead before an outage. Overlapping random faults
almost never build one.

| Option | Result |
|---|---|
| Add the scripts to the drawn ones | Changes the case of every seed, and tests name seeds. Not tried. |
| A random stream of their own in every case | The same: an added fault changes the run. Not tried. |
| **An option, `--season`** | Chosen. One to three scripts, 1,500 s more, a late walk-in, a night in 30% of the cases and a duty cycle limit in 15%. |

A `tiny` case takes 5 to 6 CPU seconds with it, and 2.5 without.

Before the fixes of those bugs, 60 seeds found a call that was refused after a night (5 seeds), a duplicate after a restore, a call that an earlier clear
replaced after a clock lead, and stalls at 1% (2). With the checks of calls, 100 seeds found a walk-in's invisible call (21) and an owner's guess shown
as current (10).

**What failed.** The first scripts filled the ring with messages to a channel without a member. The node refused each, the script went on, and no ring
overflowed. Only a directed test with retention disabled showed it, by staying clean. `tests/soak/test_defects.py` now runs six defects through the
search in the default tests.

The first edit for "ignore shutdown notices" dropped the record on arrival. Repair then resent it without end, and the search found a stalled message
instead of the missing report. The edit now keeps the record and ignores it.

## Planted bugs

The search finds all 31, in `tiny` seeds: 12 in the first seed, 18 more within 63, and an acknowledgement on a header's echo only at seed 175, with `--fire-day`.
The mesh clock that is forgotten at a restart, which it had never found, takes 29 seeds with `--season`. An end that stays in force is now a wrong answer.

At `d88976e8` it still finds all 31, in 9 minutes on four cores: 12 in the first seed, 18 more within 63, and the header's echo at seed 149.
