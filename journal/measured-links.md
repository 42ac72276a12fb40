# Turns and zones from measured links

**Problem.** On `hills`, a ridge parts the repeaters, and five bridges reach both sides. Pairs by distance jammed three of them, each had one turn
in a lap, and the zone estimate took turns to cross the ridge that did not. Position p95 was 741 to 1,604 s, against 200 s on flat ground.

The figures are message p99 / position p95 / map fill p95, in seconds. `north`, `south`, `west` and `east` are `millbrook`'s nodes and load, moved and turned
to other parts of the elevation file, with each repeater on the highest point within 1 km. In the first three, a tenth of the radios have at most 4 repeaters in range.

## What terrain is like

A link between repeaters is in line of sight, with a margin of 35 to 65 dB, or mostly below 10 dB. So is a reader's. The share of a zone's readers that have
a repeater in range follows that repeater's margin to the zone's own, with little variation among the five valleys:

| Margin to the zone's repeater | None | 0 to 15 dB | 15 to 30 | 30 to 45 | 45 to 60 | Above | Its own zone |
|---|---|---|---|---|---|---|---|
| Readers in range, 3 to 12 km away | 0.03 to 0.26 | 0.15 to 0.49 | 0.22 to 0.69 | 0.35 to 0.78 | 0.41 to 0.73 | 0.43 to 0.84 | 0.88 to 0.98 |

`access/link_model.py` has one table for all of them.

## Design

- **A `LINKS` cell** has a repeater's margin to each other one, in 3 bits. A repeater writes it if two of its margins are 25 dB off the distance model, or three others have written theirs.
  In 60 draws each of the shadowing of `millbrook`, `wide`, `thousand` and `district`, at most one repeater would. So flat meshes send the same frames as before; `district` has the same history hash.
- **One plan**, derived alike by all. A repeater's weight grows with its share of the paths between zones. Each gets one turn, and up to three more
  where its gain exceeds its partners' loss. No threshold says what a bridge is, and valleys that terrain isolates share a turn among three or four. It takes 0.1 s to compute.
- **A lost repeater** is reported by its best neighbour, and refutes that with a later stamp, as in SWIM. In `small_hills`, two crashed bridges are reported after 100 s, and the new plan follows four laps later.
- **A weak reader** marks its reports, and the repeaters that capture them send its messages and summaries themselves.
- **A direct message weighs three times as much**, because a zone's share says little of one reader.
- **No plan** is used under a duty cycle limit, with over three repeaters for each turn, or if over a fifth of the repeaters have at most five links.

## A model chose the plan

It draws receptions from the channel's gains and has the product's rules for rows and messages, but no repair and no cold start. For 0.5.0's rules it gives a position p95
of 214 s on `millbrook` and 1,026 s on `hills`. Position p95 / map fill p95:

| Variant | `hills` | Geometric mean of five valleys |
|---|---|---|
| Pairs and zones by distance | 1,026 / 1,974 | 505 / 1,359 |
| Those pairs, and the true reception shares | 541 / 1,213 | 458 / 1,306 |
| Random pairs in each lap, and the true shares | 549 / 1,650 | |
| Pairs from links, one turn each | 594 / 1,314 | 513 / 1,396 |
| Further turns where they pay | 363 / 1,100 | 390 / 1,123 |
| That, with links of 2 bits instead of 3 | 398 / 1,234, from 334 / 1,005 | 382 / 1,172, from 359 / 1,038 |
| Weights to the power 1.5; 2; 3 with a floor of 0.5 | 306; 299; 299 | 360; 386; 390 |
| **Squared weights with a floor of 0.3** | 285 / 950 | 362 / 1,105 |
| **An own send serves the readers in range, not a share of all** | 280 / 741, from 296 / 967 | 328 / 933, from 350 / 1,046, in four valleys |
| A repeater that knows every reader's copies | 249 / 683 | 261 / 650 |

Without the floor, cubed weights put 26 repeaters into one turn. The model prefers the power 1.5 by a little, but real bridges then had 1 or 2 turns, which messages and liveness sets filled.
No gain came from ordering the turns, from weighing zones by their readers, or from discounting overheard rows for weak readers (368 s against 328 s).

Messages in the model, over five valleys:

| Variant | Deliveries over 40 s | Sends of a message |
|---|---|---|
| The value of a send, from links | 1.15% | 17.3 |
| Half the value; twice the readers' | 2.19%; 0.95% | 13.8; 19.6 |
| A reader is in any of its nearest zones; or in that of each repeater that hears it | 1.32%; 1.18% | 17.8; 17.4 |
| Each repeater sends for all radios that it hears | 0.83% | 19.5 |
| **Only for those that mark their reports**, and less for large channels and for repeaters | 0.74% | 16.0 |

## What real nodes added

`hills`, seed 13, single runs:

| Step | Length | Result | Why it was not enough |
|---|---|---|---|
| 0.6.0 before | 4,500 s | 107 / 1,604 / 2,693 | |
| Cells and plan, weights to the power 1.5 | 2,700 s | 87 / 962 / 1,794 | The last cell crossed the ridge after 850 s. Until then up to 22 plans were in use |
| Checks of the held cells; the marker; half the value of a send | 2,700 s | 213 / 454 / 1,605 | One plan after 550 s, but bridges had too few turns |
| Squared weights, the whole value | 1,800 s | 36 / 534 / 1,496 | |
| Links also estimate the zones before the first plan | 1,800 s | 45 / 474 / 1,496 | |
| The floor | 1,800 s | 65 / 447 / 1,258 | |
| The first plan without its delay; or cells after 4 laps and half the checks | 1,800 s | 43 / 456 / 1,227; 40 / 474 / 1,331 | No difference |

Seed 1 of `hills` and of `north`, for 2,700 s, with the other changes to repair and windows. Each row adds to the last one in bold:

| Step | `hills` | `north` |
|---|---|---|
| **Plan, zones and marker** | 60 / 398 / 1,295 | 987 / 757 / 1,740 |
| **A direct message weighs 3.** On `north`, direct messages that no send reached fell from 2.6% of the weight to none | 50 / 393 / 1,253 | 1,078 / 750 / 1,785 |
| Reports 1.5 dB lower for each repeater in range | 55 / 501 / 1,502 | |
| That, for retries too, and peer frames at −9 dBm | 39 / 465 / 1,304 | 459 / 801 / 2,063 |
| Peer frames at −9 dBm | 55 / 365 / 1,171 | 115 / 907 / 2,238 |
| That, and reports at full power | 38 / 352 / 1,195 | 112 / 868 / 1,861 |
| That peer power, and fixes that a repeater has missed weigh 0.2 | 34 / 344 / 1,154 | 840 / 881 / 1,946 |

**The last three were landed, and taken back.** Each had a cause: five to ten peer frames in a round reach the repeaters with 30 to 50 dB of margin, and the model gives 6% for the weight.
But whole runs with all three had 52 / 382 / 1,188, 48 / 375 / 1,129 and 56 / 371 / 1,276 on seeds 1 to 3, within the spread of those below, and a model tester found that the weight let telemetry displace positions.
The model also promised that power by the number of repeaters in range raises the capture of reports from 83% to 88%. It had no peer frames, and a truck's margins are minutes old.

**False reports of a lost repeater** came every 10 minutes at first: the plan jammed a link against its own estimate, or a relaying radio did. A report now
also needs the absence of indirect evidence, and twice the time if the link has not worked under this plan. Some remain, and each costs two cells. Restarting the timeout with each new plan let dead bridges keep their turns for 11 minutes, so it no longer restarts.

**A returning bridge jammed the mesh.** It took the four turns of the plan on its disk, its victims were reported as lost, and 20 cells followed in 6 minutes.
After an absence, a repeater now takes one random turn in a lap until it has a current plan, and a neighbour's checks equal its own.

**The marker on flat ground** gave `wide` a message p99 of 101 s in one run, against at most 61 s. The slow messages were not to marked radios, so it had no gain there, and it is sent only where links are published.

**Wrong guesses.** That collisions would hide links from the measurement: after six laps, one end or the other had heard 95% of the weakest ones and 98% or more of the strong.
That relaying radios jam the cold start: those long frames were peer frames. That a model without a cold start predicts a whole run.

**A model tester found two meshes that the plan made worse.** On a chain of 13 repeaters that hangs on a town of 10, senders below the sensitivity jammed hops of 0 to 10 dB, which then
delivered 5 to 50% of the turns, and two messages stalled. Without a plan there, three seeds have no stall, and leave 5, 2 and 1 deliveries missing, against 6, 5 and 0 with it and 1, 1 and 0 before any links.
So the cells may still cost something there. With 90 repeaters the map filled in 724 s instead of 266 s, and 130 never agreed on a plan. Both kinds of mesh now keep the pairs by distance.

## Whole runs

With plan, zones and marker, and the other changes of 0.6.0 to that day, but before the direct messages' weight. Seed 1 unless stated. Before, seeds 2 and 3 had another variant of the liveness sets.

| Valley | Before | After |
|---|---|---|
| `hills` | 116 / 741 / 1,699 | 55 / 392 / 1,163 |
| `hills`, seed 2 | 164 / 740 / 1,556 | 53 / 352 / 1,079 |
| `hills`, seed 3 | 126 / 1,009 / 1,925 | 52 / 452 / 1,193 |
| `hills`, three bridges off for 2,000 s | 870 / 1,464 / 1,870 | 150 / 710 / 1,219 |
| `north` | 762 / 1,000 / 2,605 | 109 / 710 / 1,707, and **256 false gone reports** |
| `north`, three bridges off | 590 / 1,535 / 4,279 | 196 / 970 / 1,838, and 14 |
| `south` | 846 / 1,046 / 2,436 | 166 / 580 / 1,526, and 3 stalled deliveries |
| `south`, three bridges off | 1,773 / 2,502 / never | 234 / 957 / 1,653, and 1 stalled |
| `west` | 187 / 690 / 1,665 | 77 / 580 / 1,392 |
| `east`, which needs no bridge | 63 / 362 / 867 | 38 / 367 / 993 |

## What stands in the way of 40 / 300 / 800

- **Map fill.** Repeaters agree on a plan after 450 to 550 s. Until 600 s, links, messages and liveness sets leave rows 7 to 26 bytes of a turn, against 50 to 63 on flat ground.
  The model, which starts with the plan, fills the map in 741 s, and in 683 s with perfect knowledge of the readers. So 800 s needs a plan that is stored from an earlier day.
- **Positions.** After the start, 6 to 8% of the copies are over 300 s stale, against 1.7% on flat ground. For 3% no repeater has a newer one: repeaters capture 73% of the trucks' reports instead of 89%,
  since in line of sight all senders are about equally strong. The model's limit is 249 s.
- **Messages.** A reader with one repeater in range waits up to a lap of 32 s for its turn, and another lap if that is lost. Without a marker, a moving truck's zone says little.
  The `small_hills` test stays an expected failure for a truck that is out of every repeater's range for three minutes.
- **Weak senders.** A radio with 5 to 17 dB loses nearly every shared slot to those in line of sight, its markers and requests too. On `south`, one such reader lacked a message for 26 minutes.
- **`north`'s false gone reports** are all at one truck. It received 8 to 20 turns a minute until 3,788 s, when the newest liveness set was 365 s old. For 420 s it then had no repeater above −5 dB,
  and counted as connected through links of 0 to 5 dB to radios. It looked for a relay after seven laps, recruited one at 0 to 2 dB, and received two of its turns, neither with a set.
  The first guess was that a partner masked its only repeater, but the plan leaves fewer readers under 1.5 turns in a lap than pairs by distance do: 0.33% against 0.43%.
  Yet three builds with the plan had 27 to 292 false reports on this seed, and two without it had none. Why those escape was not traced, so the plan may be the cause. [Such a radio now asks for evidence](bug-weak-reader-reports-gone.md).
