# Measurements between 0.3.0 and 0.4.0

These figures left the manual because their code has changed since. Each has its command, so it can be measured again.

## The node API

`python -m benchmarks.live_mesh DIR`, one to three minutes after `cellmesh up` at speed 1, on a
32-core AMD EPYC at `900e8f4`. Medians in milliseconds, of 21 calls, 5 commands, 3 stops in range,
and one each of the other stop, `kill`, `start` and `up`.

| Call or command | `crew`, 32 nodes | `thousand`, 1,000 nodes |
|---|---:|---:|
| Connecting, `subscribe`, and each read except `list_nodes` | 0.5 or less | 0.5 or less |
| `list_nodes` | 0.7 | 9.0 |
| Each `set_*` and `send_message`, with its sync | 0.9 to 1.6 | 0.6 to 1.2 |
| `MeshClient.get_status` | 0.4 | 1.2 |
| `nodes`, `send`, `inbox`, `set`, and each drill except `stop`; mostly Python's start-up | 93 to 150 | 100 to 147 |
| `cellmesh stop`, in range | 7,800 | 27,100 |
| `cellmesh stop`, out of range | 27,100 | 27,100 |
| `cellmesh up`, until it prints that it is up | 1,200 | 4,000 |

`stop` and `--wait` wait for the radio channel. A stopping node keeps trying to pass on its shutdown
notice until the protocol's timeout, which it also reached while `thousand` was in its cold start.

## The gateways

`python -m benchmarks.gateways SCENARIO`, on a 32-core AMD EPYC under other load. A stub serves the node API with a position for every node,
and the incident log holds a day of fixes; the node's own times come on top. Medians of at least five runs, in milliseconds.

| Operation | `crew`, 32 nodes | `thousand`, 1,000 nodes |
|---|---:|---:|
| Meshtastic handshake alone | 4 | 24 |
| `meshtastic --version`, which is the CLI's own start | 366 | 357 |
| `meshtastic --info` | 441 | 888 |
| `meshtastic --nodes` | 458 | 998 |
| `meshtastic --sendtext` | 457 | 831 |
| Page load until the map is drawn | 208 | 234 |
| The page's request for all radios | 1 | 3 |
| Sending from the page | 3 | 3 |
| From the inbox to the alarm, at the worst phase of the page's poll | 416 | 410 |
| Positions as GeoJSON | 1 | 8 |
| Positions as GPX | 2 | 24 |
| `/metrics` | 1 | 3 |
| A step of the replay | 3 | 25 |
| The day's events as CSV | 4 | 92 |
| The day's tracks as GPX, 720 fixes each | 99 | 3,717 |
| Search keystroke until painted | 17 | 30 |
| Frames over 20 ms, of 360 while dragging and 360 while zooming | 0 and 0 | 0 and 0 |

## A live mesh

These come from the bundled scenarios with their own seeds, on AMD EPYC virtual machines. Live runs
draw from the operating system, so they vary.

### Frame lateness

This is the real time from a frame's last symbol until the receiving process reads it, on `thousand`
at speed 1. The goal of 20 ms at p99 is **missed**.

`python benchmarks/simulator_lateness.py thousand` starts a mesh and measures it; `--warmup-s` and
`--duration-s` select the window. With `--data-directory DIR` it measures this machine's nodes of a
running mesh.

| Machines | Commit | Window after boot | p50 | p99 | Maximum |
|---|---|---|---|---|---|
| One with 32 cores, three runs | `bcd15ea` | 40 to 110 s | 7 ms | 21, 24 and 26 ms | 42 ms |
| The same, one run | `575b13e` | 760 to 870 s | 7 ms | 41 ms | 95 ms |
| Four with 8 cores, one run | `f8e74eb` | 60 to 160 s | 6 to 8 ms | 24 to 25 ms | 43 ms |

A broadcast reaches its first receiver after about 2 ms, and the last one waits for a core. Even a
short frame costs about 1 ms of CPU for each receiver, so 600 receivers are 19 ms of work for 32 cores.
Lateness therefore falls with the number of cores, and rises with the frames' length after the cold
start. In these runs no frame was dropped, and 1 to 8% were shifted by more than 1 ms.

### The cold start

`tests/gateways/test_millbrook.py` runs the real clients on a live `millbrook`.

| Check | Result |
|---|---|
| A message from the Meshtastic CLI at the west end reaches the page at the east end, and is on both nodes after a kill and a restart | At `2ff485b` and `356ff63`, four runs passed and **two failed**, on an overloaded machine. The test sends seconds after boot, when the receipt can take longer than its limit of 180 s. |
| `meshtastic --nodes` lists all 640 nodes at the westernmost radio | Passed in one run at `c5d3711` and speed 2, after about 1,650 of the 1,800 mesh seconds allowed. The last names are those of walk-ins, which travel over the air. |

### Faults on real machines

Clients on each machine record what they send and are told.
A power loss drops unsynced disk writes.
The `crew` run used wire version 1, and the `thousand` run is of `f8e74eb`.

| Mesh | Faults | Safety | Convergence |
|---|---|---|---|
| `crew` at speed 3, two machines with 2 cores | Four power losses: the second machine twice, the launcher's once, both once | No violation. All 38 messages and 56 cell writes that were confirmed survived. | Complete when read, 20 mesh minutes later |
| `thousand`, four machines with 8 cores | Under load, 160 s after a cold start: one machine paused, one cut off and one powered off, each for 30 s | No violation. The others kept running, and all three rejoined. | **Not reached** 4 minutes later, when the cold start had not ended: 1,018 deliveries and 19,928 copies of display names were missing. |

## The audit

**The audit is not always clean.** Each column is one run at `86fb177`, with `--speed 10` for `crew` and 12 for `district`, on a busy
32-core machine. Times are mesh seconds.

| Figure | `crew`, seed 106 | `district`, seed 105 |
|---|---|---|
| Wipes and restores | 13 | 12 |
| Frames that the channel shifted or dropped, since the last launch | 28% | 65% |
| `message_reordered` | **3** | 0 |
| `last_write_not_shown` | **20** | 0 |
| `false_gone` | 0 | **2** |
| `steady`: position staleness p95; message delay p99 | 17; 4 | 158; 19 |
| `faults`: the same | 99; 623 | 815; 608 |
| Reader and owner pairs unconverged after 480 s of quiet | 1 of 1,024 | 2,456 of 5,120 |
| Deliveries missing then | 4 of 998 | 283 of 6,247 |

The findings of `crew` are cases that the guarantees allow, and that the present checks list as documented exceptions. Each reordered message came from a lost disk, to a
reader that knew no earlier one, after a reset notice and marked as of unknown order. The 20 gone reports are of one shutdown, and each
said that the last write was missing. The two of `district` are of one running radio, none of whose writes was acknowledged for 900 s.

Two of four runs at earlier commits had one `own_earlier_write_shown` event each: a wiped radio showed an earlier value of its own,
which a neighbour had returned, until the later one arrived or it wrote again.

### Its review of the checker's exemptions

| Exemption | Verdict |
|---|---|
| `shown_through_carrier` | Justified. The evidence is true and younger than 15 minutes, the design requires carrying, and the exemption ends with the evidence. |
| `unordered_after_disk_loss`, two branches from one disk | Justified: both orders give identical bytes, and safety may not rest on a clock. A user can see an older status replace a newer one. |
| `unordered_after_disk_loss`, a write that both ends lost with their disks | Justified: their inputs equal those of a run without that write. It does not cover a reader that only restarts, or an owner whose disk held the write. |
| `late_after_disk_loss` | Justified while the sender's disk has no trace of the earlier message, since a new write may go out at once. The condition has no time limit, so slow repair widens it. |
| A gone report counts as a shutdown notice only after a frame was accepted | Justified. A notice that no node accepted cannot spread, and the 15.5-minute check still applies. |
| The fault search ignores old values and late gone reports after an undetectable replay | Justified for the replay's sender, and after two replays on one link for the owners that they list. It is wider than that, because it then covers all owners. |

## The fault search

**The search is not clean, so `make soak` exits with status 1.** These figures are for 10,080 fresh `tiny` seeds on commit `aad6e38`:
`--sizes tiny --seeds 1260` from every second thousand from 700000 to 714000. A seed can fail several checks. 221 seeds fail, and 8 of them give a wrong answer.

| Check | Seeds | Examples |
|---|---|---|
| Convergence in 120 to 300 s | 144 | 700067 |
| No convergence in 300 s | 69, of which about 60 lack a message, most behind a backlog of over 100 | 706100, 706369 |
| Stuck copy | 2 | 706063, 711481 |
| `later_write_displaced` | 2, one with `acknowledged_write_lost` | 712270, 715443 |
| `avoidable_gap_notice` and `message_reordered` | 2 | 704771, 712821 |
| Late gone report | 2 | 701139, 710294 |
| `old_session_preferred` | 1 | 706074 |
| `age_understated` | 1, with replayed frames | 700325 |

These seeds have not been traced. Both displaced writes have a restored disk and an unset wall clock, like the open causes.
Of 163 seeds of the default size classes from 760000, on commit `d38a1de`, none gives a wrong answer, and 20 fail for slow convergence or a stuck copy.

`make planted-bugs` applied 20 defects at commit `6d0be8e`. It found 19 within 52 `tiny` seeds, and one not in 100.

## The previous protocol against flooding

`cellmesh compare millbrook` and `cellmesh capacity`, at `96075d4`:

```
                                                           MESSAGES   IN CONTACT,  DELAY          POSITION  STALENESS  SAFETY
PROTOCOL                             VARIANT               DELIVERED  IN 60 S      P50    P99     P50       P95        VIOLATIONS
cells                                default               100.0%     99.5%        8.2 s  43.5 s  49.1 s    622.3 s    0
```

```
PROTOCOL         RADIOS  VARIANT            DELIVERED  IN 60 S  POSITION P95  WITHIN          MAX STALENESS
cells            10      default            100.0%     100.0%   5.3 s         yes             26.2 s
cells            20      default            100.0%     100.0%   14.4 s        yes             52.6 s
cells            32      default            100.0%     100.0%   24.2 s        yes             70.4 s
cells            40      default            100.0%     100.0%   26.9 s        yes             129.7 s
cells            50      default            100.0%     100.0%   34.9 s        yes             118.6 s
cells            64      default            100.0%     100.0%   38.8 s        yes             419.0 s
cells            160     default            100.0%     100.0%   64.2 s        yes             552.5 s
cells            256     default            100.0%     100.0%   90.9 s        yes             1166 s
cells            320     default            100.0%     100.0%   112.5 s       yes             1428 s
cells            400     default            100.0%     100.0%   134.4 s       no              2614 s
```

## The channel

`python benchmarks/channel.py`, scenario seeds, one core of an idle AMD EPYC, best of three, in five runs.
On a contended host it takes up to four times as long.

| Scenario | A lone frame | A frame in a burst of 20 | All links at one time |
|---|---|---|---|
| `millbrook`, 640 nodes | 55 µs | 32 µs | 2.3 ms |
| `thousand`, 1,000 nodes | 60 µs | 37 µs | 4.7 to 6.1 ms |

Meshtasticator's Batumi preset has 92 real nodes and 296 observed directed links. Over seeds 1 to 3:

| Input | Observed links above sensitivity | All 8,372 directed pairs above it |
|---|---|---|
| Flat ground, 1.5 m antennas | 52 to 63 | 22% |
| Every node's site height, interpolated from the preset's 42 elevations | 277 to 283 | 91 to 92% |
| The observed SNRs in `links.csv` | 233 | 25 to 26% |

The other 63 links of the last row were observed below the required SNR, and pass frames only when
fading helps. Site heights for every node link almost all pairs, so give them to the sites that overlook
the valley, and block the pairs that a ridge separates.

## Terrain

The five point-to-point test cases of the NTIA are reproduced to 0.01 dB, with itmlogic's offsets for
their quantiles. Profile spacings of 20 to 120 m give 38 to 41 links, and 14 to 17 such radios.

Wall time of `cellmesh run` for `millbrook` (640 processes, seed 3) on 32 idle AMD EPYC cores at `0d7b657`,
three alternating runs each. `benchmarks/terrain_speed.py` builds the hills and repeats the comparison.

| `--duration` | Cells | Flat ground | Hills | Ratio of the medians |
|---|---|---|---|---|
| 3600 | 90 m | 164 to 175 s | 226 to 236 s | 1.40 |
| 1200 | 30 m (`--fine`) | 74 to 88 s | 107 to 120 s | 1.36 |

## The checker

Copies are read one reader at a time, on up to 10 processes (`--jobs`). Memory grows with the
events, versions and receptions, but not with the copies. `python benchmarks/checker_speed.py
SCENARIO --jobs N` times a synthetic history (seed 1) in which every version reaches every reader.
On a 32-core AMD EPYC under other load, over three runs:

| Scenario | Copies | Parquet | Jobs | Conversion | Check | Peak memory of the main process |
|---|---|---|---|---|---|---|
| `millbrook` | 32 million | 67 MB | 1 | 6.8 to 7.7 s | 11.8 to 14.2 s | 383 MiB |

## Planning commands

Wall time of the whole command, worst of three, with the scenarios' seeds on a shared AMD EPYC:

| Command | 32 nodes (`crew`) | 640 nodes | 1,000 nodes (`thousand`) |
|---|---|---|---|
| `cellmesh coverage`, five seeds | 0.5 s | 3.6 s (`millbrook`) | 6.0 s |
| `cellmesh report` | 0.9 s, 43 kB | 2.2 s, 405 kB (`churn`) | not measured |

## Text coding

`python benchmarks/text_compression.py`, sample seed 1. Sizes are mean bytes per text, and none of
these texts was trained on. A bundled message takes 0.6 ms to encode and 0.7 ms to decode on one
core of an AMD EPYC.

| Texts | Count | UTF-8 | Raw deflate | This code | Bits per character |
|---|---|---|---|---|---|
| Messages of the bundled scenarios | 1,154 | 50.9 | 49.3 | 16.2 | 2.54 |
| Debian's fortunes: English | 352 | 69.7 | 60.0 | 21.9 | 2.51 |
| Spanish | 500 | 58.3 | 53.3 | 27.9 | 3.88 |
| German | 500 | 89.8 | 77.6 | 48.1 | 4.35 |
| Russian | 500 | 99.1 | 78.5 | 32.8 | 4.78 |
| Chinese | 500 | 64.0 | 63.6 | 39.7 | 13.98 |

The scenarios' messages are synthetic, and real crews' spelling will cost more. A script that the
model has not seen gains little, or is sent raw.
