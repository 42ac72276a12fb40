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

## Weak links and the cold start

**Causes,** from traces of every frame at 0.01.

- Two radios of the group of twelve have only links near 0 dB. They missed the relays' few turns, and repair needed three more frames over such a link, each minutes later.
- Radios retried on the time scale of rounds, although an echo took minutes. Every radio that overheard a record joined in, and emptied its bucket.
- Relays repeated each message in a window, mostly all in the same one, and then had no airtime for a turn.
- In a cold start of 25 hops, the first renewal began after 6 minutes and had no retries: its peers came from the tree, and were updated only in whole turns.

**Decision.** The channel is idle and only the relays lack airtime, so the other radios do more. A radio's turn has a filter of its eight newest records, and holders
offer at the first filter. Any node answers a set with evidence of 8 minutes, after a random delay, and a radio that hears no turn sends its set as a request.
Retries double their intervals, another radio's send postpones an offer, and relays use no windows for messages. A newly heard owner starts a renewal at once, and it is
retried after one to three laps for every repeater above 4 dB.

The group of twelve, seeds 1 to 24. Each row adds to the first unless it says otherwise.

| Change | Runs with a missing delivery | With false gone reports | Position p95 (s) |
|---|---|---|---|
| None | 9 | 1 | 599 |
| No window forwarding, paced retries, postponed offers | 7 | 1 | 336 |
| Those, offers at once, and a filter from roots and radios with a weak parent | 2 | 1 | 404 |
| Those, with answers and requests for sets (seeds 1 to 32) | 1 | 0 | 420 |
| **Those, with a filter from every radio** (seeds 1 to 32) | 1 | 0 | 617 |
| Short turns with only mail, alone | 11 | 0 | 1,209 |
| Short turns with all of the above, and retries in them | 0 | 0 | 1,432 |

The filter from every radio has the same count here, but the narrower rule failed on 2 of seeds 1 to 16 with the next transport, and this on none. Short turns for mail
starve the rows, so they were not kept. Cold starts of 25 hops, in which some repeater's evidence of another reached 900 s:

| Change | Seeds 21 to 44 | 21 to 68 | 69 to 116, which chose nothing |
|---|---|---|---|
| None | 7 | | 7 |
| A new owner starts a renewal | 3 | | |
| That, and retries for near repeaters | 1 | | |
| Those, with retries after 2 to 6 laps | 1 | 1 | |
| **Those, with retries after 1 to 3 laps** | 0 | 0 | 0; the oldest was 827 s |

No gain: withholding mail in the first 15 minutes (1 of 48), and a higher priority for a message that a peer has not passed on (96% of the line's deliveries, against 97%).
Random turns in place of colours helped the cold start, but the line then delivered 78%. Meshes that chose nothing, before and after:

| Mesh | Delivered | Median run's message p50 (s) | Position p95 (s) |
|---|---|---|---|
| Valleys of 40, seeds 4 to 6 | 97%, 100% | 10, 5 | 2,528, 2,076 |
| Twelve radios without a repeater, seeds 5 to 10 | 99%, 100% | 22, 5 | 1,035, 385 |
| Two other groups, 8 seeds each | 100%, 100% | 3 to 4, 3 | 205 to 222, 114 to 138 |
| Line of 8, seeds 1 to 9 | 96%, 98% | 462, 804 | 4,233, 4,244 |
| Canyon of 25 hops, seeds 11 to 16 | 56%, 54% | | 3,759, 3,766 |

**Ablations.** Valleys are seeds 4 to 6, and twelve radios without a repeater seeds 5 to 7. Each cell is the median run's message p50 and p99 in seconds.

| Without | Valleys | No repeater | Line of 8, delivered on 18 seeds |
|---|---|---|---|
| Nothing | 5, 252 | 5, 276 | 92% |
| Postponed offers | 96, and 2% missing | 5, 199 | |
| Paced retries | 5, 338 | 10, 441 | |
| The ban on window forwarding | 7, 595 | 40, 755 | |
| The delay of recruitment after a boot | | | 89% |
| That, and the lowest priority for spare frames | 5, 121 | 4, 284 | 69% |

So all stay. The turn with only a clock gained nothing in 36 heals of small groups, but stays for a mesh whose turns are all in use.
A repeater that asked in a window was answered with headers, as a radio is, and passed those on. It now gets bodies; that gain was not measured.

## Open

The line got slower, and the canyon was beyond its capacity: sets took 50 to 90% of its repeaters' airtime. [A sweep of the tree](limited-sweep.md) has since replaced
most renewals, and the reserves and ages above. [What remains open](limited-sweep.md#open) is listed there.
