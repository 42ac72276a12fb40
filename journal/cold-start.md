# The cold start

## Problem

A reader can use a frame's rows only if it holds all their owners' sessions. That is 20 kbit of random ids. A
median reader of `millbrook` receives a frame every 3 s, about half of which is free, so plain repeats
remove only a factor of e of the missing sessions in 180 s. The model had an oracle here.

## Options

Sessions held by the median reader and the 5th percentile, of 640. Single runs, each with the earlier changes.

| Variant | At 450 s | At 750 s |
|---|---|---|
| Plain gossip; a token for each answered request | about 155, 110 | about 240, 190 |
| Extra frames limited by their overheard share | 365, 304 | 525, 464 |
| Unsent sessions no longer expire | 455, 408 | 520, 483 |
| Reed-Solomon sketches that locate the differences | 442, 403 | 556, 520 |
| Erasure sketches, one frame each | 500, 430 | 634, 547 |
| Rateless parity, collected over frames | 487, 415 | 633, 630 |
| **And the session in turn headers meanwhile; no forwarded fragments** | 541, 511 | 626, 619 |

The last row also has sites and heartbeats to carry, and stops parity earlier, so that rows start at 500 s.

- **Wrong guess: a refund for each answer is a bound.** One answer serves hundreds of readers, so they all ask
  again, and the requests displaced the announcements.
- **Wrong guess: a sketch for one frame is enough.** It has a threshold. Relays size it for one another, and the
  weakest readers fall behind it for good: the worst held 361 sessions at 900 s.
- Relays forwarded the fragments of 15 walk-ins for 110 kbit, more than all plain sessions. Now a sender
  rotates its fragments until one relay has all.
- A reader could not open the short header of a repeater whose session it lacked.
- Old requests never expired, and kept 8% of the air for an hour. They now expire after 20 rounds: 1%.
- Overdue owners used the window with a probability that they estimated from their own tables. Under load
  there were eight reports in each window, and acknowledgements took 129 s at p99. Now one owner in each
  neighbourhood does so in 40 rounds.

## Owners that no relay hears

Two to four owners of `millbrook` went unheard for 900 s. Their reports collided with extra frames, or reached
relays that lacked their sessions. False gone reports on seeds 1 to 3, in runs of 1,650 to 2,300 s:

| Rule | Reports |
|---|---|
| None | 709, 2,221, 530 |
| The session id in the header after any report without an echo. It displaced full rows in small meshes. | 1,716, 2,277, 3,342 |
| An owner that a liveness set shows as stale uses a window: 0.15 owners for each set | 623, 1,117, 327 |
| The same, 0.4 owners | 387, 1,415, 110 |
| **The same, 1 owner** | 60, 831, 0 |
| 0.5 owners, with newer sets of 170 bits | 628, 454, 0 |
| 0.5 owners, with newer sets and 2.5 times the heartbeats | 12, 523, 2,596 |

One unheard owner counts about 600 times, so these differences are a few owners each.

## Left open

Position p95 reaches its steady level only after about 1,400 s, where the warm-up ends at 900 s, and a restart
should take 600 s. `thousand` and `surge` have so little spare air that they take far longer. The next design
would bind each row by itself where that is provably safe, so that rows need not wait for the whole table.
