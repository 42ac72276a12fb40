# Where the time goes: the channel

The main job is `millbrook` at full size: 640 nodes, for the whole hour. [The simulator's table](where-the-time-goes.md) has its wall time. This one has the simulated time that a
coordinator waits. A request is one delivery of a message, and each message has the same total weight. The figures are from `benchmarks/air_profile.py`, for seeds 1, 2 and 3.

| | Measured |
|---|---|
| One delivery: typical; slowest 1% | 6.2, 6.0, 6.2 s; **31.4, 32.9, 27.6 s** |
| The limit | About 2 s: a typical message is a frame of 0.45 s, and the valley is an uplink and three hops. That needs an idle channel and no collision |
| The median message to over 300 readers: half; 90%; the last | 8.4, 6.8, 7.8 s; 13.6, 10.4, 12.2 s; 54.8, 41.6, 35.1 s |
| Up to p90, waiting for the window | 35 to 37% |
| Sending the uplink, with its retries | 7% |
| Crossing: waiting for turns, and sending in them, until a repeater in the reader's range has | 50% |
| Repeats and repair, until the reader receives one | 6 to 8% |
| Computing and disk | Computing takes no simulated time. A sync takes 10 ms, within the guard time of its slot |
| Why the slowest 1% were last | Crossing 58 to 67%; a weak reader that missed the turns 11 to 21%; waiting for the window 8 to 17%; uplink retries 1 to 8%; an earlier message 6 to 7% |

Nodes mostly wait, and for each other's turns. A repeater has one turn in 31 s, and a message advances about 5 km in a turn of a repeater that holds it.
This chose the work: [direction](message-direction.md) for the crossing, and [peers](peer-repair.md) for the last readers.

## The frontier

Whole hours, seeds 1 to 3, on one build that vouched earlier than the final one. A p99 varies by about 3 s between runs.

| Turn | Message p99 (s) | Position p95 (s) |
|---|---|---|
| 110 B | 30, 24, 33 | 277, 306, 267 |
| 121 B | 28, 25, 24 | 245, 265, 241 |
| **132 B** | 28, 29, 28 | 229, 255, 226 |
| 132 B, 10 owners in a slot | 29, 29, 27 | 247, 260, 233 |
| 143 B, 10 owners | 33, 28, 32 | 231, 246, 209 |
| 165 B, 12 owners | 35, 32, 35 | 274, 275, 272 |

The best other end is 121 B, about 2 s faster and 15 s staler. That is within the noise of one run, so no switch offers it.

| Also tried, on whole hours | Message p99 | Position p95 |
|---|---|---|
| Message exposure 2.4 instead of 3 | 29, 28, 29; but 149 and 85 on `wide`, from 58 and 46 | 205, 212, 194 |
| Exposure 1.9 | 37, 30, 33 | 202, 217, 192 |
| A stalled sender also uses two report slots (exposure 2.4) | 32, 27, 31; `mayday`'s slowest call 77 s, from 52 | 202, 215, 195 |
| Repair first in 5% of the turns | 29, 30, 29 | 234, 256, 211 |
| Summaries of new messages for 70 s instead of 120 | 30, 33, 29, and two runs with a missing delivery | 221, 246, 215 |
| Telemetry at 70% of its weight, seeds 1 to 3 | 30, 30, 25 | 226, 238, 214; telemetry up to 2,780 |

## Surge got slower

The sweeps cut `surge` to 2,700 s, where every build had a p99 of 110 to 210 s. That was a mistake: its backlog builds up in the second half. Whole hours, seeds 1 to 3:

| Build | Message p99 (s) | Least share delivered |
|---|---|---|
| `8eba59e` | 471, 418, 324 | 99.97% |
| **0.4.0** | 717, 825, 1,266 | 98.84% |
| Without peer repair | 621, 789, 420 | 99.97% |
| Peers are silent while windows are congested | 970, 599, 473 | 99.93% |
| Without direction | 969, 732, 454 | 99.98% |
| Astray messages keep their whole exposure | 678, 1,689, 774 | 98.80% |
| A useful message does not count as at the front | 604, 820, 530 | 99.98% |
| Astray messages do not go last (two seeds) | 622, 716 | 99.97% |

The tail is the acknowledgement in every row, so it is the window. No one change explains it, and the cause is not found. The runs that miss 1% all have both
peer repair and direction. Not yet removed one at a time: the cheaper liveness, the lifetime weight, and the two changes to repair's sweeps and requests.
[Counting the frames](overload.md) later found the causes.

## What stands in the way

- **Messages are 14 times their limit,** because the channel is not idle: it is always in some pair's turn, and preempting a turn cost as much as it gained ([models](lean-transport.md#messages)).
  Shorter turns cross sooner, but each has 32 bytes' worth of preamble and envelope, so the fixes lose their room.
- **Positions.** 380 moving owners, at 8 sends of about 29 bits each, need 490 bit/s for a cycle of 178 s, and get about 620 with the still owners' rows. A shorter cycle
  offers more than that can carry ([crew reports](crew-reports.md)). The mark of 140 s needs a third more room than the turns have.
- **Telemetry** has 10% of the turns, and 600 s would need about three times that.
- **Overload** (`surge`, `thousand`, `mayday`, `churn`, `morning`). Messages and repair take 30 to 60% of the turns, and 3 to 10 rows are left of 17. A row that gets too few sends dies in its region,
  so staleness rises far more than in proportion. Every relay also stores every direct message, which costs half of their sends.
- **Catch-up and convergence.** After a heal, each side needs the other's statuses, messages and 320 rows, through the same turns. In quiet, a last row first waits for a cycle.
