# Shutdown notices that came late

**Found by** a model tester's script (ten radios of `crew` stop together; 1 of 60 was late), and by the fault search: 35 of 4,441 seeds without a duty limit had `late_gone`, nearly all
when a group stops at once.

## Causes

We logged every frame with the notice, and its receivers, in 24 of those seeds and 11 stops of the benchmark below.

| Cause | Seen in |
|---|---|
| Only nodes that were stopping too received it. Their offers were due after they had stopped | `crew`, 1001816, 1001566 |
| A relay that was stopping echoed it, which ended the owner's retries and the radios' offers | 1001830, 1002868 |
| A reader's relays stopped. New ones arise after a neighbour timeout of 90 s, and did not push what they already held | 1000114, 1004737 |
| Radios held it, but all their windows collided with a backlog | 1000620, 1002213 |
| It waited among a relay's messages, once for 65 s | 1001043, 1002890 |
| A stopping relay's turns were full of other nodes' calls | 1003001 |
| A stopping relay left its report slot silent, or sent an empty probe in it | 1003001, 2000399 |
| Every second report had the reservation first, and then no room for the notice. That was the only frame to get through | Benchmark seeds 350015, 350044 |

The script's late stop was no regression of a rule: in 1,080 such stops on 18 seeds, 2 were late before the fix. So a change that redraws collisions failed it about one time in nine.

## Fix

Windows and report slots are full when a group stops, but in a mesh with few relays many turn slots are idle, and one holds seven notices. `sync/shutdown_notices.py` uses them, as call frames,
so the wire format stays. A holder sends if no lasting relay has the notice, or if a relay that it hears has stopped. Its probability rises by 1 / owners with each idle slot, and a copy resets it.
A node sends each notice three times at most, so a failing channel carries no more. Relays put new notices ahead of messages, in up to three quarters of a turn.

| Rejected | Why |
|---|---|
| A probability that doubles, as for offers | Without collision detection, 30 holders would settle at about six frames in a slot (estimated) |
| Other radios' notices in the own report slot | One notice in 29 s for each survivor, at the cost of its position |
| Dropping a parent as soon as its notice arrives | All radios of a rebooting repeater would become roots, and those that miss the notice gain nothing |

## Measurements

A benchmark draws the fault search's meshes of 5 to 29 nodes, and stops nodes without other faults. A third of the stops follow a burst of 40 messages. A stop is late if a reader that stays connected to a neighbour
of the owner does not report it in 120 s. *Mixed* stops one node, a quarter or 60%; *groups* stops 30% or 70%, each after a last status.

| Late stops | Mixed: 1,137 stops, seeds from 350000 | Groups: 1,072 stops, seeds from 351000 |
|---|---|---|
| Before | 21 | 41 |
| Idle turns, priority at relays, no echo from a stopping relay, pushes of new relays | 3 | 8 |
| Also the notice first in every report, and a busy turn for an unheard own notice | | 4 |
| Also the rules for larger meshes below, and a relay's own report slot | 1 | 8, of which no reader had 7 |

The rules of each row were measured only together, and 4 against 8 is within the scatter of six late groups. We designed them on these seeds. On fresh ones, the fault search had `late_gone` in 16 of 4,457 seeds
with the third row's rules, against 35 of 4,441 before. Reports with a missing last write went from 304 to 315 in the groups. After a burst, the messages delivered in those 120 s fell by 4% if one node stops, and by 19% if a group does.

In meshes of 30 to 70 nodes (2,364 stops in 90 groups, seeds from 352000), dozens of notices compete. The frames then kept repeating those that most nodes had, a relay's repeat after 40 s started again at the first ones,
and the few survivors sent as seldom as if all were running.

| | Late stops | Late (reader, stop) pairs of 43,300 | Missing last writes | Messages delivered in those 120 s |
|---|---|---|---|---|
| Before | 636 | 4,389 | 1,278 | 6,197 |
| The rules above, with half a turn | 201 | 973 | 1,504 | 3,168 |
| Rarest first, a probability by the survivors, three quarters of a turn, no claimed colours | 83 | 770 | 1,678 | 2,854 |

**Cost.** For the two minutes after such a stop, the notices take the room of half of the routine messages, and of some last statuses, whose readers are told so. Calls for help still go first.
Part of the rise in missing writes is stops that were not reported at all before.

## Open

Of the fault search's 35 seeds, 11 still failed before the last row's rules, all with 39 to 80 nodes, and 6 of its next 16 with them. Any change redraws their collisions, so that overstates the gain. In most of the 11, 18 to 55 nodes are off, or the turns of
many relaying radios collide throughout. Thirty seconds have about 40 slots, so some owners' frames all collide, and 50 notices fill seven turns at each hop.
If three quarters of 100 radios stop, 14% of the pairs are late (32% before): `test_stop_of_three_quarters_of_a_hundred_radios_is_reported_in_two_minutes` is the expected failure.
A set of stopped addresses would take a few bits for each, but it names no last write, and needs a rule for which boot it ends. We did not try it.

**Tests:** tests/protocol/test_shutdown_notice_spread.py.
