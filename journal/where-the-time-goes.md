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

## Before: rounds with a barrier (`f01adb8b`)

All 640 processes, but only the first 900 simulated seconds (`--duration 600`), because the machine
was needed for other runs. The three runs took 54.7, 45.2 and 44.4 s.

| | |
|---|---|
| Wall time | **45.2 s**, 19.9 times real time |
| Limit for this code | 13.3 s: the 424 core-seconds that the run used, on 32 cores |
| Limit for this schedule | 25.5 s in rounds: for each, the slowest node or all nodes on 32 cores |
| Start: 50% / 90% / last of 640 ready | 1.7 / 2.3 / 2.5 s |
| Simulate: the same | 41.2 / 41.2 / 41.2 s. No node can lead by more than one frame |
| Each of 5,535 rounds, summed: 50% / 90% / last node | 15.4 / 28.2 / 34.7 s |
| Finalize: two passes of 10 workers | 41.9 / 41.9 / 41.9 and 42.7 / 42.7 / 42.7 s |
| Check: 10 workers, then serial | 44.4 / 44.4 / 44.4 s, done at 45.2 s |
| One grant: p50 / p99 | 1.9 / 22.8 ms |
| One round: p50 / p99 | 4.2 / 34.2 ms |
| The cores while simulating | 23% computing, 7% SQLite and history files, 3% sockets, 1% the channel process, **67% idle** |
| The channel process | 7% medium and workload, 13% sending, **80% reading and waiting** |
| Why a round's last node was last | 13.9 s waiting for its grant or a core, 11.8 s of more work without a frame, 6.4 s building a frame, 2.6 s preempted, 1.1 s with its report unread |

The cores mostly waited. 4,382 rounds of under 32 nodes took 19.5 s for a quarter of the grants, and
373 rounds of 128 nodes or more then found the cores too few. So the coordination had to change
first. [simulator-speed.md](simulator-speed.md) has each change.
