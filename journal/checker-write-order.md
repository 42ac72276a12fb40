# Ranking versions by true write time

## Problem

The checker ranked a cell's versions by the start of the session that they name, then by sequence. The
audit did the same. Neither could judge a protocol whose versions name no session and outlive a boot. Both
also passed a reader that never reported an owner gone, provided that it showed none of its cells.

## Options

| Option | Result |
|---|---|
| One rank for each version, by write time | Rejected on paper. Where an earlier write rightly wins across a lost disk, convergence would wait for ever for the later one. A version that is written again after a wipe has two write times. |
| One rank for each store, with a pointer to the write behind it | **Chosen.** Safety compares the writes. Staleness and convergence compare with what the owner holds. A restore, an adoption and a repeated write are each one more store of a known version, and a reader that shows that version moves to the new rank. |
| Delete the checks on epochs | Rejected: earlier releases promised clients that epochs rise. `checks/epochs.py` keeps them for versions that name a session, and ranks nothing. |

## What changed in strictness

- Stricter: a missing or withdrawn gone report is a `late_gone`. A copy can be stuck behind a version of an earlier boot.
  With an unset clock, the earlier write wins only if the owner's present disk held it.
- By the new order: a reader may go from a value that a restored owner stored again to the later write that the
  owner lost. The wall-clock rule also applies where the owner has not stored the earlier write again.
  Both apply only to opaque versions: one that names an earlier session still never follows, as promise 1 states.
- A reset notice may name a session of the lost disk, since a reader may know no other. It must follow the first boot after the loss.

## Wrong guesses

- A gap notice from number 0 was to cover all lower numbers of earlier sessions. That excused messages of a
  wiped disk whose numbers happened to be lower. It now needs the session to continue those numbers.
- That notice was also to cover earlier sessions whatever its last number. A range that stops short of the
  session's first message says nothing about them.

## Evidence

Measured with the protocol of `f06650b`. Versions that name no session were tested only on histories written by hand.

- 202 histories of the fault search (tiny and small), and 207 with one of two planted bugs, give the same figures and counts as before.
- `python -m tools.planted_bugs.search --seeds 60` finds 19 of 21 bugs. "Never report a lost disk" needs 70 seeds with either
  checker, and neither finds "trust a higher epoch without proof of order" in 104.
- The new planted bug, no report for an owner that is catching up, fails the 43rd seed. The earlier checker passes that seed.
- One live audit of `crew` gives the same 74 findings with the earlier checks and with these.
- `benchmarks/checker_speed.py` on `millbrook`, one job, three pairs of runs on a shared machine: 14.7, 15.8 and 18.0 s, from 13.1, 14.0 and 15.7 s.
