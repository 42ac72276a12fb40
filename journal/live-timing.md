# Timing in a live mesh

## Problem

The protocol's slots have guard times of about 10 ms. With 1,000 Python processes, a process wakes
several milliseconds late as a rule, and 100 ms late on a busy machine. The channel must not wait for
a node, and a frozen node must not take old frames as fresh.

## Design

Requests and receptions carry timestamps, and a node handles each input at its timestamp. The channel
places any request exactly that arrives before it has resolved a later instant. It first waited 2 ms
before resolving; see below. I did not build a variant without timestamps.

A shifted frame understates the ages in it. The shift is therefore limited to the shortest airtime,
and a later request is dropped. A node drops frames that are more than 1 s old.

A carrier sense and the transmission that follows it need a real round trip, so those frames are
often shifted: 30% to 40% of all frames on `thousand`. I did not measure what that costs in delivery.

## Lateness on `thousand`

| Step | Machines | p99 |
|---|---|---|
| The `flood` baseline | One with 32 cores, load 6 | 8 ms |
| `cells`, 128 nodes for each agent | The same, load 20 | 109 ms |
| `cells`, one agent | The same, load 19 | 48 ms |
| `cells`, default scheduling against `SCHED_BATCH` for nodes, alternately | The same, load 30 to 53 | 53 and 89 ms against 53 and 90 ms |
| `cells`, checkpoint synced in the routing loop | Four idle, 8 cores each | 76 to 108 ms, maximum 923 ms |
| Checkpoint synced in a thread | The same | 54 to 60 ms, maximum 100 ms |
| Medium advanced at each frame's lock | The same | 17 to 22 ms, maximum 36 ms |

The last three rows differ in protocol version and in time since boot too, so they do not isolate
each change. The rows on the loaded machine say little: in particular, they do not show that several
agents help. I kept several because one agent wakes its receivers one after another.

**Wrong guess: the receivers are slow.** A reception costs a node 0.5 ms, so I tried `SCHED_BATCH`
and a preallocated receive buffer (1.20 against 1.12 ms of CPU for each reception with `flood` on
`district`; reverted). Timestamps in the agent then showed that frames were already 50 to 100 ms late
on reaching it. The channel computed all the starts in a slot only at the first frame's end:

| Frames in one slot | Work up to the lock | Work at the end |
|---|---|---|
| 30 | 5 ms | 1 ms |
| 100 | 22 ms | 4 ms |
| 200 | 67 ms | 11 ms |

The first part now runs while the frames are on the air.

On one machine with 8 cores, p99 is still about 130 ms. A frame for 1,000 receivers at 0.5 ms each is
60 ms of work on 8 cores, so the next step is a cheaper reception. An idle machine with 32 cores has
not been measured with `cells`.

## Where the rest of the lateness is

Timestamps at each stage, on four machines with 8 cores, one window of 100 s for each variant. The
machines' speeds differed by a factor of two, and p99 is set by the two or three worst frames.

| Variant | At the launcher, p50 | At the nodes, p99 on each machine | Shifted frames |
|---|---|---|---|
| Hold time of 2 ms, two windows | 4.0 ms | 32, 31, 39, 39 and 24, 23, 25, 31 ms | 0 and 0.8% |
| That, and `SCHED_BATCH` for nodes | 4.1 ms | 31, 33, 39, 41 ms | 0.1% |
| That, and each node pinned to a core | 4.0 ms | 37 ms; only one machine was read | 0.1% |
| No hold time (kept) | 2.1 ms | 30, 29, 18, 36 ms | under 0.1% |
| That, and `nice` 10 for nodes | | 28, 36, 17, 38 ms | 1.2% |

The hold time bought nothing: a frame's fate and a carrier sense depend only on requests that are
at least a turnaround old, but for a receiver that starts to transmit in the frame's last moments.

In the worst frames, each of 110 to 160 receivers on a machine spends 1 to 2 ms in the protocol and
its sync, which is 18 to 25 ms on 8 cores. The event loop adds 0.13 ms. Priorities only reorder this
work. Reading each frame before any node handles it would meet the mark and give no node its frame
sooner, so I did not do that. A real gain needs a cheaper decoder, or one that can start while the
frame is on the air.

## On one idle machine with 32 cores

A log of every reception on `thousand`, in the first 90 s: a broadcast reaches its first receiver
after 1 to 4 ms, and each further one 21 to 33 µs later. That is 0.7 to 1.1 ms of one core for each
receiver. The node's own work is 0.3 to 0.5 ms of it at the median, and the rest is the agent's send,
the wake-up, the event loop and the log itself. A frame of under 50 bytes costs 0.12 ms in a warm
process and 0.3 to 0.8 ms here, presumably because 1,000 processes leave nothing in the CPU caches.

| Variant | p99 with that log, one run each |
|---|---|
| As built | 19, 24 ms |
| Nodes under `SCHED_BATCH` | 16 ms |
| That, pinned, and with rare garbage collection | 21 ms |
| `uvloop` in the nodes | 24 ms |
| `uvloop` and `SCHED_BATCH` | 24 ms |
| That, 64 nodes for each agent, and a filled heap | 15 ms |

These differ by less than the machine's speed did between runs: the CPU time of a reception ranged
from 0.38 to 0.51 ms, and p99 followed it. In one run with `uvloop` the benchmark could no longer read
the nodes' counts; I did not look for the cause, and dropped it. Without the log, alternately, p99 was
27, 26 and 25 ms as built and 26, 24 and 21 ms with `SCHED_BATCH`, which was kept.

**Wrong guess: the first minutes are typical.** Broadcasts are short and few then. Thirteen minutes
after boot p99 was 41 ms. A full frame costs a warm process 0.35 to 0.6 ms, half of it in decoding.
Decoding it while it is on the air could remove at most that half, which would still miss 20 ms, and
would give the protocol a frame before its reception. It was not built.

## Late frames on idle cores

The audits at speeds 3.7 and 5 had 22% to 36% of their frames shifted, on idle cores. A log of each request's arrival showed
that the nodes were only 5 to 15 ms late at the median. **The cause was an optimization from above:** the medium advanced at each frame's
preamble lock, 46 ms after its request, which is 9 ms of real time at speed 5. That closed the slot, so every later sender of it was
shifted by 46 ms or more, three times the guard time. The medium now advances only to a result: a frame's end, or a carrier sense.

An idle machine with 32 cores, a cold start without faults, three runs alternately:

| Shifted or dropped | Advance at the lock | Advance at the end (kept) |
|---|---|---|
| `district`, speed 5, 8 cores, 28 s | 17.2%, 16.3%, 16.6% | 0 of 390, 244 and 371 |
| `millbrook`, speed 3.5, 45 s | 22.6%, 14.1%, 11.2% | 4.1%, 3.7%, 2.2% |

`thousand` at speed 1 now has 0.5%, 0 and 0, against 8% to 23% in earlier runs. The lock's work now delays a frame's delivery, and
more frames are received: on `millbrook` the lateness of receptions went from 5 to 9 ms at the median, and stayed near 30 ms at p99.

**What is left is the disk.** About 450 nodes sync a turn at once, with two `fsync` each, which takes 20 ms at the median and 65 ms at p99.
A node's timer waits for its sync, so requests are 70 ms late at p99. The shortest frame lasts 250 ms, so speed 3.5 is this
disk's limit for 640 nodes. Most remaining shifts are 30 ms, behind a frame that ends that long after the next slot's start.
In an audit of `district` at speed 5 on a busy machine, 0.4% were late before the faults, and 6.8% in all.

| Also considered | Result |
|---|---|
| `O_DSYNC` instead of `fsync` for the commit count | 19 to 21 ms against 20 to 23 ms. That file system has no journal. Not kept. |
| No sync of the commit count | It would halve the syncs, but a damaged log after a power loss could then go unnoticed. Not built. |
| Holding all results for a fixed real time | It gives each request that much longer, and delays every reception as much. Not built. |

## What real power losses found

- The checkpoint of the scenario's progress was not synced, on the guess that write-back would bound
  the replay to 30 s. After each power loss the scenario restarted from 0. It is now synced before
  each message and event, and the mesh resumed at 245 s and 563 s in the next run.
- As a control, the same test with `use_fsync=False` reported 220 violations after one power loss,
  against none with it on.
- With 0.7 writes a second on `crew`, which is beyond its capacity, and restarts of the whole mesh, no
  confirmed write was lost, but about a third of the copies of display names were still missing after
  20 quiet minutes. Virtual time gives the same result, so the cause is in the protocol's repair.

## Messages during a cold start

The Millbrook test sends a direct message between the ends of the valley seconds after boot, and its
first run got no receipt in 180 s. Virtual time gave the same, so the cause was not live timing. The
probe was 42 such messages, sent from 6 to 400 s on six seeds and read at 640 s.

| Variant | Not received | No receipt |
|---|---|---|
| One broadcast of a receipt | 1 | 24 |
| Four sends of a receipt on each hop (kept, with two at the root) | 3 | 6 |
| That, and a request to a repeater after two rounds without a message | 3 | 13 |
| Four sends, the first root repeats flooded entries (kept), and a third send while the mesh starts | 1 | 4 |

The third send lengthened the cold start. Without it, on three seeds of 900 s, position p95 went from
670 to 689 s down to 642 to 653 s and false gone reports from 0, 3 and 5 to none, while the slowest
message went from 104 to 229 s up to 303 to 379 s. It was removed. Most receipts between the ends
still take 100 to 300 s in a cold start.
