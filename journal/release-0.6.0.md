# The release check of 0.6.0

## Questions for more machines

1. Which slow tests fail, and which default fault tests fail on six other random streams? That is about 20 core-hours, and the one machine is busy with live tests.
2. Does the audit pass at 640 nodes? It needs 32 idle cores for 20 minutes.
3. On the final code: the reference scenarios on three seeds, the slow tests and the fault search at every size.

## Results

**The check does not pass.** The protocol is that of `c196950`. Two later fixes changed only `restore` and the MQTT status. Each live figure is of one run.

| Part | Result |
|---|---|
| A model tester's record of ten live meshes under faults, checked against the promises that clients can see | No safety violation, and nothing missing at the end. 1,734 timing misses, mostly copies over 60 s stale, and 122 cases of listed bugs |
| The audit, 160 nodes | Passes: no safety violation, and all 7,912 acknowledged deliveries within 120 s of quiet |
| The audit, 640 nodes | **Fails;** see below |
| Fourteen reference scenarios, seeds 1 to 3 | No safety violation, and no false or late gone report. [Most timing marks are missed](../docs/benchmarks.md) |
| Two further valleys, seeds 1 to 3 | No false gone report. Four runs lack 1 to 8 deliveries, and one has two radios that stay gone while connected |
| The fault search | [169 of 4,640 seeds give a wrong answer](fault-search-at-scale.md#the-release-checks-search) |
| The slow tests | Two fail; see below |
| Other random streams | [Fifteen tests fail on some](bug-tests-fail-with-other-random-numbers.md#the-release-checks-streams) |
| Long histories of 0.1.0, 0.2.0, 0.3.0 and 0.5.0, and the documented commands of 0.5.0 | Pass |
| The main job from a wheel and from a git URL | One checksum; all 55,227 deliveries |

### The audit at 640 nodes

| Code | Speed, late frames | Acknowledged deliveries missing after 600 s of quiet | False gone | Other |
|---|---|---|---|---|
| [0.5.0](release-check.md), another seed | 3.5, 8% | 801 of 69,763 | 3 | 3 records of wiped owners |
| `5e80fbe` | 3.5, 25% | 733 of 76,640 | 13,037 | 2 overtaken messages, 2 cells of wiped owners, 7 calls |
| `5e80fbe` | 2.2, 11% | 2,492 of 77,662 | 6,432 | 1 overtaken message, 3 cells, 18 calls |
| `c196950` | 3.5, 32% | 3,261 of 76,465 | 2,320 | 1 overtaken message of a lost disk, at 61 readers |

The first two runs of this release showed [a regression](bug-peer-frames-destroy-reports.md), which is only partly fixed. The last shared its disk with the tester's ten meshes, hence its late frames.
The replay in virtual time lacks 1,400 to 1,700 deliveries on three seeds, so the machine is not the cause. After the faults, messages and their repair take nearly all of the repeaters' turns, and the restart of all nodes adds a cold start.
We did not check the disks of the last run for the missing records.

### The slow tests that fail

- `test_messages_and_a_revocation_cross_a_repeater_link_with_collisions` has 330 stalled messages, against a bound of 210 for its expected failure. By bisection, the cause is the rule for stored timeouts. Probably that only redraws the run, which has two repeaters that receive under a fifth of each other's turns. We left the bound.
- `test_killed_mesh_of_a_release_resumes_whole[5bce3e4]` failed once, and passed once. With a quarter of its timeout, on a saturated machine, it failed 7 of 7 times. In the cases that we printed, the reader held the converted cells, but had three or four owners as `catching_up`. Not traced.
