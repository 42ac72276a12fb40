# Positions returned slowly after a restart of all nodes

**Found by** an independent tester (a model), the last fixes.

**Symptom.** 60 stationary radios and a repeater restarted together. Position staleness p95 exceeded 60 s on 9 of 12 seeds, and
reached 917 s. It is now 0 on all 12.

| Cause | Fix |
|---|---|
| A weak radio lost its shared report slot in every cycle, and restarted readers had no position of it | It takes an idle window until its first position has an echo |
| One repeater sent parity instead of rows for 4 minutes, because only other relays' turns lowered its estimate of missing sessions | Its own parity does so too |
| A repeated session from before the restart counted as confirmed. It entered one relay's sums and contradicted the others'. | Only evidence from after the boot confirms a stored session |
| Every radio that had heard a lagging clock sent its own, minutes after the clocks had merged | It does not once that node is heard on time |
| Every radio announced its restart in the same few slots | It does so at once only to a relay that has not restarted |

The share of positions that readers lack, by minutes after the restart:

| Mesh | Code | 4 | 5 | 6 | 8 |
|---|---|---|---|---|---|
| 61 nodes, seeds 101 to 112 | `5bce3e4` | 14% | 6.4% | 2.8% | 0.8% |
| | `7be78c5` | 13% | 5.5% | 2.2% | 0.7% |
| | All fixes but the third | 5.9% | 1.2% | 0 | 0 |
| `district`, seeds 11 to 16 | `5bce3e4` | 60% | 35% | 18% | 4.8% |
| | `7be78c5` | 56% | 33% | 15% | 1.6% |
| | All fixes | 54% | 22% | 6.0% | 0.4% |

**Wrong guesses.** That the announcements were the cause: their fix made no measurable difference. And that any missing echo should
earn a window: a parent that sends parity echoes nobody, so all radios took one, and the median message delay on `district` doubled.

**Cost.** More frames in idle windows after a restart. At 160 nodes the map still takes about 7 minutes to fill
([cold start](bug-slow-cold-start.md)).

**Tests.** tests/protocol/test_restart_traffic.py, and `test_positions_are_fresh_five_minutes_after_a_restart_of_all_nodes`.
