# Simulator speed

## Problem

640 node processes must run at 30 times real time, which leaves 33 ms for each simulated second,
and must give the history of a one-process run. docs/simulator-speed.md has the current figures.

A probe with 300 echo processes came before any design. One of many concurrent round trips costs
the sender 40 µs, half of it in `send`, which wakes another core. A lone round trip took 318 µs,
because the other core is asleep. At 300 to 500 receptions a second, a synchronous round trip for
each would take 95 to 160 ms. So nodes had to run concurrently, with few barriers.

## Choice: rounds up to the next frame end

- The turnaround alone gives a lookahead of 5 ms. But a node learns of other nodes only when a
  frame ends or its own carrier sense does, so the horizon can be the next frame end.
- A node's declared reaction delay lets receptions wait until it might transmit.
- Optimistic execution with rollback was rejected without a trial: it needs snapshots of the
  protocol's state and of SQLite.
- One scheduler serves both modes. A test protocol that hashes every input into its behaviour shows
  that the history is the same without lookahead, with random step sizes, and on processes.

## What each part gains

`millbrook --duration 120` at `32da1de`, 32 idle cores, milliseconds per simulated second without
start-up and checker, three runs each. Each variant changes one thing; all gave one hash.

| Variant | Rounds/s | Grants/s | Processes | In-process |
|---|---|---|---|---|
| As built | 4.9 | 255 | 29.0, 22.6, 24.3 | 30.4, 29.3, 27.7 |
| Horizon of 5 ms | 20.8 | 260 | 35.0, 34.6, 36.7 | 29.5, 28.7, 30.9 |
| Reaction delay ignored | 9.1 | 338 | 26.0, 26.2, 28.5 | 29.1, 29.6, 30.8 |
| SQLite with fsync | 4.9 | 255 | 27.7, 25.4, 21.3 | |
| Default garbage collection thresholds | 4.9 | 255 | | 32.4, 33.0, 37.4 |

- The long horizon is the one clear gain on processes, about 30%.
- Wrong guess: batching by reaction delay was expected to matter most. It removes only a quarter of
  the grants, and its gain in time is inside the range of the runs.
- Wrong guess: fsync was expected to matter. It takes 0.26 ms on this disk and is lost in the noise.
  It stays off, because a simulated crash does not need it and other disks are slower.
- Garbage collection took 10.8 of 55 s in a 900 s in-process run, 7.9 s of it in full collections.
  With collection disabled, memory was the same (420 against 416 MB). Higher thresholds gave 47 s,
  and keep a bound on the garbage of rebooted nodes.
- `argmin` finds the next due node in 0.5 µs, and `min` in 2.1 µs. Too small to see in a whole run.

## Tried without gain

The channel process computes for 11 to 12 ms of each simulated second and waits as long again. The
guess was that woken nodes preempt it. `millbrook --duration 300` at `599791f`:

| Variant | ms per simulated second |
|---|---|
| As built | 29.3, 22.7, 21.6 |
| Nodes under `SCHED_BATCH` | 22.5, 22.8, 20.3 |
| Channel process on a core of its own | 22.1, 21.8, 21.1 |
| The same, and each node pinned to one core | 22.6, 20.5, 20.4 |

About 5% at best, so none was kept. That leaves the slowest node of each round as the likely wait.

## Where the time goes

A sampled in-process profile of `millbrook --duration 1200` at `127e0f9`: protocol 68% (receptions
43%, timers 25%), host and recorder about 11%, checker and history files 7%, medium 5%, scheduler 3%.
Two protocol functions stood out: the expiry scan over all owners (13%, and 31% earlier) and the
route choice (12%). The scan now has a minimum interval, and the route is cached.

Processes use 2.6 to 3.5 times the CPU of an in-process run. Besides the sockets, nodes in one
process share the caches of decoded frames, while each process decodes every frame itself.

## Failures on real machines

A host that was cut off while it sent a reply kept its 250 nodes running: TCP keepalive does not
run while data is unacknowledged. With `TCP_USER_TIMEOUT` it ends after 62 s. When two hosts were
cut off at once, the channel process waited a full timeout for each; after the first failure it now
waits 10 s for each other machine.

## Memory of a node process

`thousand` took 12.6 GB. Replaying one node's grants (3,541 s) into one forked process reproduces
that in seconds: 12.6 MB of private pages, of which only 3.2 MB are the node's own objects. Comparing
its pages with an idle sibling's showed 6.5 MB of copied pages with fewer than 32 changed words.

| Change | Private MB | Kept |
|---|---|---|
| None | 12.65 | |
| No decoding caches in the protocol (the first guess) | 12.54 | no |
| A lean parent, without the scenario and the command line | 12.34 | no |
| No SQLite at all | 12.16 | no |
| Clear the type attribute cache before the forks | 12.46 | yes |
| Fill the allocator's free blocks before the forks, partly | 12.05 | yes |
| Both, with 1 MiB of filler for each size class | 11.34 to 11.51 | yes |
| That, and a compact copy of the roster | 11.46 | no |
| That, and a SQLite cache of 16 pages instead | 11.36 | no |
| That, and recorder buffers of a quarter of the size instead | 11.05 | yes |

The whole run then took 11.8 GB. The smaller buffers cost about 1% of an in-process run in appends.
What remains is reference counts of code objects, types and names, which Python 3.11 cannot share.

## Growth in a long run

A walk of the heap after each repetition of `district`, in MB:

| Owner | First | Fifth |
|---|---|---|
| The log's undo records, rows, heads and blocks | 11 | 95 |
| Rings | 8.6 | 12.7 |
| Simulated disks | 2.0 | 6.2 |
| Recorder buffers | 3.3 | 3.6 |

Wrong guess: the inboxes. The cause was the replication log. With self-contained records instead,
the same simulator goes from 111 MB in the second repetition to 136 MB in the tenth, at a flat cost.

## The serial part

- The powers of frames that start together are one batch. On an idle core a frame in a burst of 8
  or 20 went from 48 and 51 µs to 32 µs, and a lone one from 48 to 55 µs.
- Events are converted in parallel, and receptions in narrow arrays: the conversion of `millbrook`
  on 4 cores went from 7.0 to 3.7 s (one run each, on a shared machine).
- All changes together, `millbrook --duration 900` on 32 idle cores, alternately, with one hash:
  38.6, 37.7 and 41.7 times real time at `b501fa1`; 40.6, 39.0 and 42.3 at `4d9e128`. The candidate
  is ahead in each pair, but the 5% are inside the range.
- Three quarters of the grants are in rounds of 128 nodes or more. There the channel process's
  sends and the nodes' work on 31 cores take about equally long and already overlap, so by this
  estimate the two designs below would gain little.
- On 28 cores beside the other cases, `millbrook` ran at 14 to 26 times real time. Those were also
  the first runs on their machines, and a first run gave 31.9 against 38.6. So it runs alone and last.
- With self-contained records (`923f221`) it ran at 24.5 times alone on 32 cores, as a first run.
  That miss was not profiled. Its first 600 s had 307 grants and 10.4 rounds a second, against 260
  and 8.3 in the log protocol's first 1,200 s, and a reaction delay of 0.4 s instead of 1.5 s.

## The reaction delay in rounds

With invitations, three quarters of the grants are still in rounds of 128 nodes or more. A longer
`ROUND_RADIO_REACTION_US` lets a radio take several frames in one grant. `millbrook --duration 900`,
in-process, one seed:

| Delay | Grants/s | Rounds/s | Message p99 | Position p95 |
|---|---|---|---|---|
| 0.4 s (kept) | 345 | 8.4 | 95 s | 656 s |
| 0.8 s | 306 | 8.4 | 55 s | 656 s |
| 1.2 s | 282 | 8.0 | 97 s | 632 s |
| 2 s | 245 | 8.3 | 69 s | 644 s |

At 33 µs a grant, 1.2 s would save about 2 ms of 30; that is an estimate, not a timed run. Each value
gives another history, and a neighbour's reply is planned 0.45 s after its request, so a longer delay
can make it miss its window. One seed cannot show that this is harmless, so the value stays.

The rounds of fewer than 32 nodes have 11% of the grants and take 9 of the 30 ms. Building the root's
broadcast was about 3% of an in-process profile, or 2 ms, and no other node can run beside it.

## Two wake-ups for each grant

The profile had shown 33 µs of the channel process's CPU for each grant, and I had taken that as the
cost of a round trip. A probe with 200 echo processes counted two context switches for each: Linux
keeps one wait queue for a Unix socket, so reading a node's report wakes that node in its `recv`.

| The child waits in | Parent's send | Parent's receive | Context switches of the child |
|---|---|---|---|
| `recv` | 13 µs | 18 µs | 2 |
| `poll`, then `recv` (kept) | 15 µs | 4.6 µs | 1 |
| `read` on a pipe | 13 µs | 2.8 µs | 1 |

Pipes would double the descriptors for 3 µs. `millbrook --duration 200` on 32 idle cores, milliseconds
in rounds for each simulated second, two runs each:

| Variant | ms |
|---|---|
| `recv` | 22.1, 23.8 |
| `poll` | 21.6, 19.9 |
| `poll`, and nodes under `SCHED_BATCH` (kept) | 17.4, 18.9 |
| `poll`, and each process pinned to a core | 18.3, 21.1 |
| That, and a channel process that spins instead of blocking | 18.2, 19.7 |
| Pinned and `SCHED_BATCH` | 20.1, 19.1 |

`SCHED_BATCH` had gained nothing before, presumably because the second wake-up hid it. Pinning halves
the time of the sends, and loses as much to cores with unequal shares.

Reading a flag or an Exp-Golomb code without a nested call took a full frame's reception from 394 to
338 µs in a replay of five nodes' grants (best of two runs on a shared machine).

With all three, whole runs went from 29.5 to 38 to 42 times real time. The machines of the earlier
runs waited much longer for their host's cores, so part of that difference is not the code's.

## Growth with self-contained records

`district` ten times over grew by 3.4 MB in each repetition. Without messages it stays within 2 MB
over all ten. The difference of two `tracemalloc` snapshots, one repetition apart, lists ring entries,
their stored records and inbox entries, which is 160 B for each message and node. A ring holds 128
messages and this run sends about 8 for each node, so no ring fills. Nothing was changed.

## Memory again

`thousand` went from 11.82 GB at `575b13e` to 12.16 GB at `910c24b`, as the protocol grew.
Wrong guess: the cache of up to 2,048 version checksums in each node process. A slightly later commit
without it took 12.19 GB, so it stays. The cause of the 0.34 MB for each node was not traced; replaying
one node's grants at both commits, as above, is the next step.

## Not tried

- Relay processes that share the `send` calls of a large round.

## What is left outside the protocol

A sampled in-process profile of `millbrook --duration 400`, on a shared machine (6,127 samples; a third more could not be read):

| Part | Share |
|---|---|
| Protocol | 74% |
| Host, recorder, medium and scheduler | 8.5% |
| Checker | 6.3% |
| History files | 2.4% |
| Start-up, freeing the nodes, and samples without a stack | 8.4% |

No function of the simulator has over 2%, so even a free simulator would gain about a third. Garbage collection is 3% of a 1,200 s run.

**Huge pages, not kept.** Each reception visits another node's objects, so we moved the heap to huge pages with `MADV_COLLAPSE`.
`millbrook --duration 300`, alternately on an idle machine, with one hash: 69.6, 79.6 and 72.2 s without, and 78.8, 69.1 and 68.6 s with.
Two pairs on the shared machine gave 4% too. That is less than the range, and needs Linux-only code.

## A sliding window

With slotted gossip the main job ran at 21 times real time, and the cores were idle for 64% of it
([where-the-time-goes.md](where-the-time-goes.md)). Each row below is one change against the row
before it: `millbrook --duration 600` on 32 cores, alternately, with one hash in each pair. The first
run on each machine is the slowest.

| Change | Times real time before | After |
|---|---|---|
| One SQLite transaction for 32 syncs | 16.5, 19.9, 20.3 | 21.7, 20.4, 23.2 |
| No barrier, and early grants on 80% of the cores | 15.6, 20.0, 23.6 | 22.4, 28.7, 29.7 |
| A locked receiver runs to the end of its frame (and the integer reader again, see below) | 22.5, 28.7, 29.5 | 30.0, 29.8, 30.2 |

- **Batches.** The nodes' time on disk fell from 81 to 13 core-seconds. A simulated crash commits the
  batch before it closes the database, so each boot reads the same records. A real disk error is
  reported up to 31 syncs later, and ends the run as before.
- **The window** moves on when its earliest node has reported. A node that still holds a grant keeps
  its old bound. Idle cores take the receptions of nodes that are not yet due, which raises the
  grants by two thirds. Several machines still use rounds, since an early grant costs a round trip.
- **Locks.** Wrong guess: a receiver that is locked on a turn can get no other frame, so I expected
  most windows to vanish and the run to gain a quarter. A sixth of them did, for 3% to 4%: the cores
  were already taken by the last turn's receptions. Three bounds keep it safe: the sender's next
  action, the first queued radio operation, and the node's own request. The determinism test with
  shuffled reports fails without any one of them. Its first versions did not, because the
  senders' own timers kept every extension short.

A model of the scheduler with 31 ideal cores gave 18 ms for each simulated second, against 26 ms
measured, so placement came next. `millbrook --duration 300`, seconds of simulating, three runs:

| Variant | 25 grants at once | 38 or 40 | 64 |
|---|---|---|---|
| Placed by the kernel | 21.7, 16.2, 16.2 | **15.1, 15.2, 14.6 (kept)** | 20.5, 15.7, 15.2 |
| A core reserved for the channel process | 15.6, 15.4, 15.5 | 14.1, 14.8, 13.4 | 15.0, 15.1, 13.4 |
| That, and it spins | 16.7, 16.3, 15.5 | 13.8, 14.2, 13.5 | |
| That, without `SCHED_BATCH` | 16.7, 16.3, 15.3 | | |
| Spinning, and each of 28 grants pinned to a free core | 13.5, 12.8, 12.6 | | |

The first column and the spinning row ran on one machine, and the rest on another with a slightly
later protocol. Pinning gains 7% over 40 grants with spinning, and 15% over the kept variant on the
other machine. It is for Linux only, and on a shared machine a pinned node would wait behind another
program while other cores are free. I did not measure that cost, and did not keep it.

### The other changes

- **Rows.** Without generators, enum lookups and named tuples' constructors, encoding a frame went from
  194 and 248 µs to 146 and 193 µs on a loaded machine. Decoding was timed only
  with the reader below, where it gained nothing; from that, the kept code should gain about a fifth.
- **Wrong guess: a reader on a string of binary digits.** It took 190 to 220 µs a frame against 160 to
  175 µs for shifts of one long integer, and was reverted.
- **The checker** computes the coverage, the connectivity and four checks in other processes, and the
  conversion writes the channel's tables beside the copies. Both phases together fell from 15 to 9 s.
- **Caches.** The fingerprints and copies of row cells, which a node process uses once, took 3.5 MB in
  a `millbrook` repeater. In a radio, the smaller caches now take 0.2 MB. `thousand` was not measured before.
- **In-process**, all of this gives 6.2, 6.1 and 6.1 times real time against 6.2, 5.9 and 5.7, run side
  by side. Without the shared caches of decrypted and decoded frames it is 3.8, 3.9 and 4.0.
- **Two cores:** `district --duration 100` went from 15.9, 21.0 and 19.0 to 21.8, 23.4 and 25.4 times.

### Not kept, or not built

- **mypyc** compiled the protocol and the host after a few edits. A replay of recorded grants gave the
  same output at 326 to 370 µs a reception against 461 to 609 µs. That 1.5 would need a C compiler on
  every machine, and it turns generator expressions into lists, of which one here is endless.
- **Lookahead by slot.** Nodes transmit only at the start of a slot, which would allow one window for
  each slot instead of 12 a second. But any frame may move a node's clock, and with it all its slots,
  so the scheduler would have to track every node's phase.

## Pinned grants, and the limits

### The nodes' code

A reception makes about 1,200 function calls, and after decoding no function has over 7% of its own. Each row is a replay of recorded
grants, with old and new code running at once on one core, so that both see the same load. Equal code differed by under 1%.

| Change, each added to those above | A relay's turn | A relay's reception | A radio's reception |
|---|---|---|---|
| Cache the code of a row's gap and header, as one key | -8% | -3% | 0 |
| Separate keys; stop counting once rows exceed the frame; whole-array zone updates | -20% | -10% | -2% |
| Fewer calls of `max`, enum lookups and constructors in `Presence` and the effects | -26% | -14% | -5% |

- **Wrong guess:** `count_row_bits` was 55% of a turn, so I expected to halve the turn and gain 15 s. With the first key,
  40% of the lookups missed. These changes and the pipe below gave 33.0, 35.7 and 32.8 times real time against 32.3, 34.1 and 24.4
  on `millbrook --duration 600`: inside the range. Idle cores take other grants while a turn is built, so its length matters little.
- The size of a set of rows need not rise with each row, so any search but the same bisection could change the frames.
- Builds of Python 3.11 with profile-guided optimization took 6% (Debian) and 10% (conda-forge) less than this machine's, in one replay each.

### The scheduler

Nodes now write the reports without radio requests to one pipe, and the channel process waits in a selector. Its CPU time for 900 s
fell from 15.6 and 14.9 s to 12.9 to 13.5 s.

A model of the scheduler with 31 ideal cores took 14.6 ms for each simulated second, against 18 measured. In it, a longer shortest frame
gave 14.4, a turn of 3 ms instead of 7 gave 13.9, and sends at a quarter of their cost 13.4. So lookahead was no longer the limit,
and placement was: each grant waited 0.7 ms for a core while 40% of the cores were idle.

One `millbrook` run switched between the variants every 30 simulated seconds, in random order. Milliseconds for each simulated second:

| Variant, with its grants at once | Five runs on 32 idle cores |
|---|---|
| Placed by the kernel, 38 | 18.8, 18.5, 18.0, 18.8, 16.9 |
| The same, 64 | 18.8, 18.5, 17.7, 18.8, 18.5 |
| A core reserved for a spinning channel process, 40 | 17.3, 16.4, 16.1, 17.7, 16.7 |
| Each node pinned for good, two grants for each core | 17.5, 18.2, 17.0, 18.2, 16.8 |
| **Each grant pinned to the least busy core, and the channel process to its own, 45 (kept)** | 16.8, 16.1, 15.0, 16.1, 15.6 |
| That, spinning | 15.7, 14.9, 14.9, 16.5, 15.0 |
| That, with 29 or 62 grants | 15.7 to 16.9; 15.4 to 16.9 |

A sixth run waited 216 core-seconds for its host, and had 25.9 and 22.8 for the first and the kept variant. Spinning gains 3% for a whole core.
I had rejected pinning for fear of shared machines, without measuring it:

| Three runs each | Placed by the kernel | Kept | Kept, with the channel process unpinned |
|---|---|---|---|
| 32 idle cores | 23.0, 19.0, 18.2 | 19.2, 16.0, 15.6 | 20.8, 16.6, 15.9 |
| Beside one busy process | 21.2, 19.4, 19.9 | 21.0, 17.7, 20.7 | 23.5, 20.0, 24.4 |
| Beside six | 24.1, 20.7, 26.8 | 26.1, 21.9, 26.3 | 28.7, 23.4, 29.4 |
| 12 cores | 39.8, 33.2, 39.2 | 34.5, 31.9, 38.9 | 34.7, 34.6, 38.9 |

So it gains 15% on an idle machine and loses up to 8% on a busy one. Fewer than 12 cores, and two pinned runs at once, were not measured.

### Memory

One radio of `thousand` after 3,900 s, compared page by page with an idle sibling:

| Private pages, in MB | Before | After |
|---|---|---|
| Copied, and equal or with under 32 changed words: reference counts | 6.0 | 6.1 |
| Copied and rewritten, or new: the node's objects, specialized bytecode and SQLite | 7.8 | 6.0 |
| Libraries' data | 0.5 | 0.5 |

The node had kept 64 decoded frames that only other nodes could use, and a map of channels for each member of the roster.
Clearing the shared caches after each grant costs no measurable time: 18.2 against 18.0 ms. A compact copy of the roster, and fillers for
more size classes, gained nothing; building the grid in the parent gained 0.2 MB and was not kept.

### The marks

Whole commands on 32 cores, alternately, with one hash for each case. Both sides run the protocol of `e2f2efc`.

| Mark | Before | After | Limit | Distance |
|---|---|---|---|---|
| `millbrook`, 50 times; goal 100 | 34.6, 35.3, 42.6 | 35.7, 59.1, 49.8 | 1,680 core-seconds on 32 cores: 91 times. The channel process alone needs about 14 ms a second: 70 times | Met on an idle host only. The host was busy in the first runs: the batches with them waited 193 and 1,046 core-seconds for it |
| In-process, 20 times | 5.1, 6.9, 7.0 | 5.6, 6.8, 8.2 | The nodes are 89% of the profile, so a free simulator gives 9 | 20 times leaves 125 µs for a reception and its share of timers, which take 300. With mypyc's 1.5 it would still miss |
| `thousand`, 25 times | 19 to 26, earlier | 27.8, 35.0, 35.4 | 2,820 core-seconds: 54 times | Met |
| `thousand`, 12 GB | 15.9, earlier | 13.8, 13.8, 13.7 | 6.6 GB are reference counts and libraries, and a node's objects are 2.7 MB | 1.8 GB. It needs rows and records in arrays |

Three more pairs ran under the profiler, on a busier host: 36.9, 37.5 and 37.1 times before, and 48.4, 41.3 and 36.6 after. The old runs
waited 67 to 94 core-seconds for the host, and the new ones 78, 374 and 720. Their times follow that. I do not know whether pinning
causes those waits or met them by chance; a pinned grant cannot leave a core that the host has suspended. In the first pair, the
nodes' time without a core fell from 1,358 to 589 core-seconds, and the wait for turns from 35 to 24 s. The sends rose from 36 to 43 s,
and are now half of the simulation.

The goal of 100 times needs both a cheaper reception and a channel process that does not wake each node itself.
