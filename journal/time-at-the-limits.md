# Where the time goes at the limits

Whole runs on 640 node processes, each on its scenario's own seed. The figures are simulated seconds, from `benchmarks/air_profile.py` and the frames of the history.
A request is one delivery, and each message has the same total weight. Computing takes no simulated time, and a sync fits into a slot's guard time, so a message is either sent or waits.

## Before, at `74443c7`

| | `hills` | `mayday` | `blackout` |
|---|---|---|---|
| One delivery: typical; slowest 1% | 6.8; **107** | 14.8; **440** | 13.6; **131** |
| The limit, on an idle channel | 2: an uplink and three hops of 0.45 s | 30: 170 replies of 0.45 s in two minutes, 2.5 captured at once | 2: the backlog arrives at one message a second, and each takes 0.45 s |
| The median message to over 300 readers: half; 90%; the last | 9; 20; 261 | 13; 19; 143 | 50; 52; 134 |
| Up to p90: waiting for the first frame | 28% | 42% | **64%** |
| Sending the uplink, with its retries | 5% | 16% | 6% |
| Crossing, until a repeater in the reader's range sends it | **59%** | 38% | 27% |
| Repeats, repair and earlier messages | 8% | 4% | 4% |
| The slowest 1%: waiting for the first frame | 1% | 8% | **84%** |
| Uplink retries | 12% | **60%** | 0% |
| Crossing | 10% | 31% | 6% |
| Repeats, repair and earlier messages | **76%** | 1% | 9% |
| Position p95; map fill p95 | 1,604; 2,693 | 895; 523 | 2,407; 406 |
| Time with a frame in the air, from 900 s | 95% | 95% | 90% |
| Repeaters' bytes from 900 to 3,000 s: messages; rows; liveness; repair | 17; 54; 7; 10% | 32; 34; 11; 12% | 30; 39; 8; 13% |
| The same from 3,000 to 4,500 s | 17; 51; 8; 13% | 19; 29; 11; **29%** | 0; 78; 5; 6% |

The channel is never idle, and the nodes mostly wait, so the work is in how they coordinate:

- **`hills`:** the last readers are last because a push ends before it has reached them. The schedule and the estimates must follow the links that exist.
- **`mayday` and `blackout`:** the last messages wait for the one window of a round. Airtime must move to the queue.
- **Recovery:** 20 minutes after `mayday`'s replies, repair still takes 29% of the turns. In `blackout`'s quiet, rows take 78% and the copies still do not converge, so these are not the missing ones.

## Question for a cluster

Each change was developed on single or shortened runs. Do they hold together on whole runs of three seeds, on flat ground and on new valleys, and what do the undecided ones gain?
Each run takes a core for a quarter of an hour.

They held together, with three exceptions: a truck on one new valley reported 256 radios gone, `morning`'s positions were half as stale again, unless [the liveness sets got cheaper](price-of-own-sets.md),
and `millbrook`'s p99 seemed 3 s slower on seeds 1 to 3. Eight fresh seeds did not confirm that, and showed slower acknowledgements instead. Means, in seconds; a mean p99 is uncertain by about 1.5 s:

| `millbrook`, seeds 4 to 11 | Message p99 | Acknowledgement p99 | Position p95 | Slowest message, by seed |
|---|---|---|---|---|
| `74443c7` | 30.8 | 20.8 | 220 | 221 to never |
| With the changes to the windows, small meshes and walk-ins | 31.9 | 23.9 | 217 | 249 to 846 |
| And counted summaries | 34.5 | 25.5 | 223 | 198 to never |
| And named peers | 31.0 | 23.4 | 216 | 134 to 224 |
| And cheaper sets | 32.0 | 24.3 | 214 | 136 to 247 |

## After

**Question for a cluster:** what do the 14 reference scenarios give on three seeds with all changes, and do the new valleys have a wrong answer?

At `c9333fc`, on each scenario's own seed. The run of `hills` had not ended, so its column has seeds 1 to 3, and no phases.

| | `hills` | `mayday` | `blackout` |
|---|---|---|---|
| One delivery: typical; slowest 1% | 6 to 7; **35 to 58** | 14.4; **404** | 12.0; **170**, and 81 and 147 on two other seeds |
| The median message to over 300 readers: half; 90%; the last | | 12; 18; 96 | 19; 25; 66 |
| Up to p90: waiting; uplink; crossing; repair and order | | 45; 14; 36; 4% | 37; 6; 46; 10% |
| The slowest 1%: the same | | 18; 1; 34; **47%** | **57**; 0; 28; 15% |
| Position p95; map fill p95 | 421 to 467; 1,114 to 1,498 | 841; 522 | 2,309; 407 |
| Repeaters' bytes from 3,000 to 4,500 s: messages; rows; liveness; repair | | 20; 31; 10; 28% | 0; 65; 12; 12% |

No target is met. The limit of each is in [measured links](measured-links.md), [backlogs in the window](window-backlogs.md#what-stands-in-the-way),
[repair in dense meshes](repair-in-dense-meshes.md#what-stands-in-the-way) and [the stalest position](price-of-own-sets.md#the-stalest-position).

**Wrong answers.** With [the later renewal of sets](price-of-own-sets.md), which was then taken back, `settle` and `implosion` had wrong gone reports, and so had the new valleys: 559 on `east`, 34 on `north` and 1 on `west`.
`north` has them without it too. `millbrook` delivered everything on eight seeds, and missed one delivery on seed 10. `crew` now misses two marks on seed 3, by under a second.

**The final code,** without the later renewal, on the two or three seeds whose runs ended: message p99 is 28 to 31 s on `millbrook`, 91 to 108 on `surge`, 472 to 497 on `mayday` and 107 to 204 on `blackout`.
Catch-up p99 is 256 to 301 s on `settle` and 377 to 479 on `churn`. `morning`'s position p95 is 982 to 1,140 s, against 603 to 735 before. `implosion`, `west` and `south` have no wrong gone report, `north` 11, and `settle` 1.
**`churn` has 3, 5 and 0 false ones, and on seed 1 also 535 `gone_while_connected`,** of which the three that were read are of one truck. None is traced.
