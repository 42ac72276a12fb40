# Timing in a live mesh

## Problem

The protocol's slots have guard times of about 10 ms. With 1,000 Python processes, a process wakes
several milliseconds late as a rule, and 100 ms late on a busy machine. The channel must not wait for
a node, and a frozen node must not take old frames as fresh.

## Design

Requests and receptions carry timestamps, and a node handles each input at its timestamp. The channel
resolves an instant 2 ms after it, and places any request that has arrived by then exactly. I did not
build a variant without timestamps, nor vary the 2 ms.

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

## What real power losses found

- The checkpoint of the scenario's progress was not synced, on the guess that write-back would bound
  the replay to 30 s. After each power loss the scenario restarted from 0. It is now synced before
  each message and event, and the mesh resumed at 245 s and 563 s in the next run.
- As a control, the same test with `use_fsync=False` reported 220 violations after one power loss,
  against none with it on.
- With 0.7 writes a second on `crew`, which is beyond its capacity, and restarts of the whole mesh, no
  confirmed write was lost, but about a third of the copies of display names were still missing after
  20 quiet minutes. Virtual time gives the same result, so the cause is in the protocol's repair.
