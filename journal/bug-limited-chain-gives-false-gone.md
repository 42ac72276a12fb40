# A chain of repeaters reported running radios gone at a duty cycle limit of 0.01

**Found by** an independent tester (a model) of the fixes.

**Symptom.** Seven repeaters in a chain, with two radios each, ran live with no fault and no message. From 1,800 to 4,000 s, 32 pairs went
from `alive` to `gone`. A limit of 0.1 gave none.

## Causes and fixes

A relay can afford a turn every 125 s.

| Cause | Fix |
|---|---|
| A liveness set dates most owners to one old minute, to be short. The next set, which makes up for that elsewhere, came two minutes later, so each hop aged the evidence by minutes. Radios took their old evidence for lost reports, and recruited more relays. | Each such turn has every owner's exact age, if that fits into half of it. |
| All limited relays have the same period. Two hidden ones with one colour collided in every turn for over 10 minutes, and a turn usage, which covers one lap, did not show it. | A relay saves a random amount of airtime, up to half a turn's, before each turn. |
| Each lost turn adds 125 s to the 60 s that a hop takes on average. | Between two turns, a relay sends one short turn with only the set, if that renews evidence which is 10 minutes old. |

## Measurements

Generated canyons of 4,300 s. False gone reports, by seed:

| Code | 10 hops, seeds 1 to 8 | 15 hops, seeds 5 to 8 | 6 hops, seeds 1 to 4 |
|---|---|---|---|
| `9b6f197` | 437 to 749 | 2,224 to 3,019 | 5, 57, 4, 0 |
| Exact sets (seeds 1 to 4) | 20, 2, 0, 8 | | 0 |
| And the random delay | 2, 0, 3, 1, 0, 0, 0, 26 | | |
| And short turns | 0 | 0, 0, 70, 69 | 0 |

Short turns from an age of 7.5 minutes also gave 0 at 10 hops, but only 89% of the deliveries by the end of the run, against 94%.

**Wrong guess.** That the hops' waiting times alone add up to the timeout. At 10 hops the oldest evidence is now 650 to 800 s old.

**Cost.** Only where the limit spaces turns by more than a lap, so not at 0.1. At 10 hops the sets take about a quarter of a turn. The median
position staleness rises from 105-480 s to 270-1,500 s, and the median message delay from 53-118 s to 59-147 s; the share of deliveries stays at 94%.
A valley of 87 nodes has a median message delay of 7 to 11 s, against 5 to 8 s.

A generated valley of 40 nodes has a position staleness p95 of 348 to 392 s, against 64 to 277 s.

**A regression,** found by an independent tester (a model) of the fixes. Every turn had an exact set, so a message that just needs no fragments never fitted,
and its sender's later ones waited behind it. With 51 nodes, neither of two messages arrived in 50 minutes, on three seeds. Every other turn now leaves room
for the longest waiting message, with an ordinary set if necessary. Both messages then arrive within 251 to 445 s, without a false gone report.
The cost is coarser evidence in those turns. Test: `test_exact_sets_of_limited_turns_leave_room_for_the_longest_message`; before, none of its 20 turns had the message.

**A regression of that fix,** found by the next tester. One variable said both that the last turn had no exact set and that a short turn had been sent. So a turn that
left room forbade the next short turn, and a short turn cancelled the next room. They were then separate.
On a line of 8 repeaters with 4 radios each, six messages of 103 characters, seeds 1 to 5:

| Code | False gone reports | Delivered, of 6 |
|---|---|---|
| `9b6f197`, seeds 1 and 2 | 2,852, 2,791 | 3, 4 |
| An exact set in every turn | 0 | 0 |
| Room in every other turn | 8, 13, 0, 57, 126 | 1, 3, 2, 0, 3 |
| **And separate variables** | 1, 72, 0, 0, 3 | 0, 4, 4, 2, 3 |

That line is `test_long_messages_cross_eight_limited_repeaters`. With 190 characters, none arrived on any of the first three.

**Then.** [Airtime by priority](limited-airtime.md) replaced these rules. Both tests pass, but other seeds of the line of 8 still miss messages, and one has false gone reports.
Before it, at 15 hops, five of eight seeds give 1 to 70 reports, many at 900 s: in a cold start a relay's first turn is at about 200 s. Hops take about
50 s each, so from about 17 the mean age alone is the timeout. A mesh whose exact set exceeds half a turn gains only the random delay.

[A sweep of the tree](limited-sweep.md) has since replaced most renewals.

**Tests.** `tests/protocol/test_limited_chain.py`, and `test_canyon_at_a_duty_cycle_of_one_percent_gives_no_false_gone_report`,
at 10 and 25 hops.
