# A radio that was switched on stayed gone at one reader

**Found by** the checker on `morning`, seed 3: a truck had run for 8 minutes, and a reader that heard 200 turns in 15 minutes still had it as gone.

**Cause.** The truck's first fix died on its way across the valley, as one in an overload can. A relay weighs a fix by the cycles since the previous one that it held, so that such an owner's
next fix travels further. A first fix had no previous one, and so had the least weight of all, although every reader lacked it. First telemetry already counted from the relay's boot.

**Fix.** A first position counts from the relay's boot too. One whole run each on seed 3, together with a quarter of [the gain of a relay's own sets](bug-false-gone-on-hills.md):

| | Before | After |
|---|---|---|
| `morning`: violations; map fill p95 (s) | 1; 1,547 | 0; 1,393 |
| `millbrook`: map fill p95; worst reader's position p95 (s) | 553; 338 | 526; 304 |
| `millbrook`: pairs without any position at 900 and 1,500 s | 390, 247 | 165, 23 |

**What it leaves.** The first liveness set with the owner can still be 7 minutes away, and one run cannot show that no reader misses all rows until then.
And on `morning` seed 1 at `c9333fc`, no repeater received any of one radio's 19 frames in its first 8 minutes. Most readers had it after 7, and 20 too late.
A radio vouched for a neighbour only from 7 minutes after its own boot, the likely cause where a crew boots together. [That is fixed](bug-weak-owner-reported-gone.md).

**Test.** `test_first_position_of_a_late_owner_is_sent_more_often_than_an_update`.
