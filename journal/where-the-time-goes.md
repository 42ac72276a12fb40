# Where the time goes: the simulator

## Question for a 32-core machine

`cellmesh run millbrook` takes about 200 s on 640 processes. Is that the nodes' computing, the
channel process's serial work, the slowest node of each round, or the history and the checker?
The development machine is shared, so only an idle one with 32 cores can tell.

## Method

`benchmarks/simulator_profile.py millbrook` runs the job as `cellmesh run` does, with timestamps in
the channel process, in each node process and in each worker of the checker. The machine is an idle
virtual machine with 32 AMD EPYC cores. A "machine" in the tables is a process. A "request" is a
grant: one step of one node. Each table is the median run of three.

## The main job, before and after

All 4,800 simulated seconds on 640 processes, alternately, with one `history_sha256`. "After" is
`cf425511`. "Before" is that commit with the changes of [simulator-speed.md](simulator-speed.md#a-sliding-window)
reverted, so both run the same protocol. Times in the phase rows count from the start of the command.

| | Before: rounds with a barrier | After: a sliding window |
|---|---|---|
| Wall time, three runs | 225.2, 225.2, 221.1 s | 111.2, 120.1, 113.5 s |
| Times real time | **21.3** | **42.3** |
| Limit: the CPU time of the nodes and the channel process, on 32 cores | 2,395 / 32 = 75 s | 1,962 / 32 = 61 s |
| Wall time over that limit | 3.0 | 1.9 |
| Serial limit: the channel process's CPU time | 42 s | 83 s |
| Start: 50% / 90% / last of 640 ready | 1.8 / 2.5 / 2.7 s | 1.7 / 2.3 / 2.5 s |
| Simulate: the same | 211.3 / 211.3 / 211.3 s | 104.9 / 104.9 / 104.9 s |
| Finalize: 10 workers for events | 212.3 / 212.4 / 212.4 s | 105.7 / 105.7 / 105.7 s |
| Finalize: 10 workers for copies | 214.3 / 214.4 / 214.4 s | 107.0 / 107.1 / 107.1 s |
| Check: 10 workers for readers | 219.2 / 219.3 / 219.3 s | 110.5 / 110.6 / 110.6 s |
| Check: the other checks | Serial | 4 workers: 111.8 / 112.1 / 112.3 s |
| One grant in its node: p50 / p99 | 1.95 / 24.6 ms | 0.88 / 4.6 ms |
| One step of the scheduler: p50 / p99 | 27,974 rounds: 4.4 / 37.1 ms | 56,717 windows: 0.83 / 13.5 ms |
| Cores while simulating: protocol and host | 25% | 50% |
| SQLite and history files | 8% | 2% |
| The nodes' sockets and wake-ups | 3% | 6% |
| The channel process | 1% | 3% |
| Idle | **64%** | **40%** |
| Channel process: medium and workload / sending / reading and waiting | 7% / 13% / 80% | 15% / 30% / 55% |
| The node that a step waited for: without its grant or a core | 80.2 s | 22.7 s |
| Building a frame | 32.9 s | 35.5 s, of which 32.3 s are long frames |
| Computing without a frame | 60.4 s | 18.1 s |
| Preempted | 14.8 s | Within the two rows above |
| Finished, with its report unread | 5.6 s | 10.9 s |

No phase has a long tail: no node can lead by more than a frame, and the workers have equal shares.
The tail is inside each step. Summed over the rounds, half of a round's nodes had finished after
87 s, 90% after 155 s and the last after 188 s.

**Before, the cores mostly waited.** 22,191 rounds of under 32 nodes took 103 s for a quarter of the
grants, and 2,267 rounds of 128 nodes or more then found the cores too few. A first table of 900
simulated seconds (`f01adb8b`, 19.9 times real time) showed the same, and chose the work: change the
coordination first.

**After, the last are last because they have more work.** A relay needs about 10 ms to build its
turn, and no node can pass that slot meanwhile. The channel process is the next limit: it is busy for
82% of the time, at about 40 µs for each of 1.7 million grants.

## What stands in the way

These are the figures of `cf425511`. [Later ones](simulator-speed.md#the-marks) follow the pinning of grants.

| Mark | Measured | Limit | Obstacle |
|---|---|---|---|
| `millbrook` on processes, 50 times (96 s) | 113.5 s | 61 s, and 11 s of start and check | 32 s of building turns, of which 55% encodes the rows 8 times to find how many fit; 30 s of sends from one process |
| In-process, 20 times | 6.1 times; 3.9 without the two decode caches | The nodes' code is 88% of a profile, so a free simulator would give about 7 | A reception would have to cost under a third. No function has over 7% of its own, and mypyc gives only 1.5 times. It needs rows and records in arrays throughout the protocol |
| `thousand`, 25 times (192 s) | 186, 257, 220 s | 3,065 core-seconds on 32 cores: 96 s | As for `millbrook`. The runs' cores waited 165, 890 and 285 s for their host, and the times follow that |
| `thousand`, 12 GB | 15.9 GB | About 9 GB of pages that reference counts force each process to copy | That leaves 3 MB for a node. A `millbrook` radio has 2.6 MB of objects in 11.6 MB of private pages. The other 4 MB on `thousand` were not traced |

`thousand` live met its mark: 0 of 6,346 frames were dropped in three runs of 3 minutes, on 26 cores
beside three in-process runs. But 8% to 23% were shifted, two runs warned that the machine was too
slow, and p99 lateness was 69 to 179 ms. Later minutes, whose turns are fuller, were not measured.
