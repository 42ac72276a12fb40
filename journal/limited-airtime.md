# How a relay spends its airtime under a duty cycle limit

**Problem.** At 0.01 a relay affords a whole turn every 125 s. It spent each one as soon as it could, so evidence and messages waited about 50 s
at each hop, and [chains reported running radios gone](bug-limited-chain-gives-false-gone.md).

**Decision.** The bucket's balance orders the frames. A renewal (a short turn with only the exact liveness set) may use all of it, a frame with a
waiting message leaves half a turn, and a routine turn leaves one and a half. A renewal is due when the evidence that the relay last sent of some
owner is 6 minutes old, and it holds evidence that is 4 minutes newer. The next relay then has the same gain and the airtime, so the renewal
crosses a hop in a lap. This replaces the alternation of short and whole turns, and that of sets and long messages.

Two more changes apply only under a limit. A radio below half of its bucket reports once in a turn interval, not in a lap, so that it has airtime when it
is recruited. No radio becomes a root or a root's partner in the first five turn intervals if the roster has repeaters: before, most radios became
relays while the repeaters accrued their first turn (radios' turns in the first 1,500 s of the line of 8: 234 before, 22 after, with different ages and gains).
The gain of each change by itself was not measured.

## Measurements

At 0.01, by seed: false gone reports, and the percentage of deliveries made by the end of the run. Canyons and valleys are generated, and last 4,300 s.

| Age and gain, in minutes | Canyon of 25 hops, seeds 1, 2 | 15 hops, seeds 11, 12 | 10 hops, seeds 11 to 13 | Line of 8, long messages, seeds 1 to 3 |
|---|---|---|---|---|
| Before | 1,728, 1,317; 67, 73 | 6, 1; 84, 70 | 0; 96, 82, 80 | 4, 45, 0; 67, 50, 0 |
| 8, 3 | 78; 75 (seed 11) | 0, 2; 73, 60 | 0, 147, 0; 94, 79, 75 | 20, 0, 0; 83, 100, 67 |
| **6, 4** | 0; 62, 52 | 0; 80, 54 | 0; 94, 77, 69 | 0, 0, 82; 100, 67, 83 |
| 6, 3 | 0; 61, 34 | 0; 70, 61 | 0; 81, 75, 63 | 0; 83, 100, 50 |

These seeds chose the two values, so they are no independent check. Twelve radios without a repeater, seeds 1 to 16: 2 runs leave a delivery out, against 4, and the
median message delay is 3 to 17 s, against 20 to 52 s.

**Cost.** Renewals take about half of a repeater's airtime, also in a shallow mesh that does not need them. A valley of 40 radios makes 98, 100 and 93% of
its deliveries by the end, against 100%, with no false gone report before or after. At 10 hops, the median position staleness is 900 to 1,040 s, against 180 to 230 s.
A false gone report is a wrong answer, so it was given priority.

**Failed.** A gain of 4 minutes without an age, with sets only when due: 32 and 6 reports at 25 hops. With a set in every whole turn too: 0 and 1, but the line delivered
one message in six. A smaller reserve for routine turns did not help the valley (99, 100, 92%). Reports in every lap may (97, 100, 100%); that was not tried on the other meshes.

**Wrong guess.** That renewals merge into one wave in each direction. Owners' evidence is staggered, so a relay sends bursts of three to seven sets.
Next to try: one sweep up and down the tree in each period, and no renewal where a relay's oldest evidence shows that the mesh is shallow.

## Retries of a renewal

**Cause.** We printed each repeater's age of the two ends' evidence in the canyon of 25 hops. A renewal crossed about ten hops and ended at one lost frame, and the next came
4 to 6 minutes later. Two such losses exceed the timeout. The reports at 900 s after a cold start had the same cause.

**Decision.** A peer that gets a renewal sends one too, so its set is an acknowledgement. A relay repeats a renewal up to twice, two laps apart, while a peer repeater's last set still has the old
evidence. A routine turn now leaves 2.4 turns of airtime instead of 1.5, which pays for the retries: the bucket runs fuller, at the same rate.

At 0.01: runs with false gone reports, and the deliveries made by the end. The first seeds of each mesh chose the values.

| | Canyon of 25 hops, seeds 1, 2, 4 | Seeds 5 to 8 | Line of 8, seeds 1 to 5 | Seeds 6 to 9 |
|---|---|---|---|---|
| Before | 3 runs, 269 reports; 61% | 2 runs, 30 reports; 55% | 1 run; 29 of 30 | 1 run; 23 of 24 |
| Retries alone | 0; 53% | | 0; 24 of 30 | |
| Retries, and a reserve of 2 | | 0; 49% | 0; 15 of 18 (seeds 1 to 3) | 0; 18 of 24 |
| **Retries, and a reserve of 2.4** | 0; 48% | 1 run, 1 report; 49% | 0; 29 of 30 | 0; 23 of 24 |

**Cost.** The canyon delivers less, and the line's median position is 2,300 s stale instead of 1,800 s. Two valleys of 40 radios made 72 and 97% of their deliveries, against 78 and 100%.

**Failed.** Waiting for radios' sets too: they seldom have the airtime, so 88 of 91 such retries were needless, and the line delivered 11 of 18. Retrying only from an age of 7 or 8 minutes left 34 reports at the cold start; from 9 left none, but the line delivered 16 of 30.
Renewing from 7 minutes instead of 6 left reports in all four variants.
