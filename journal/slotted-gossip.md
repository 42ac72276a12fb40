# Replacing the rooted protocol with slotted gossip

## Problem

At `dd29bf4`, `millbrook` had message p99 86 s and position p95 1,011 s. Every item passed through one root,
and positions were 8% of the airtime. A frame-level model of slotted gossip on the same channel gave 27 s and
168 s. It omitted the clock, the binding of rows to sessions, digests and all faults. This entry is the design
of those parts. [Turn assignment](turn-assignment.md), [the cold start](cold-start.md),
[exposure](exposure.md) and [the slot grid](slot-grid.md) have the measurements that followed.

## The clock

| Option | Verdict |
|---|---|
| Start from the wall clock | Rejected: one radio that is an hour ahead would move the whole mesh, and an absurd clock overflows the slot number. |
| A clock with a founder's id, dropped at each boot | Rejected: after a restart of all nodes, a replay of the old clock wins. |
| **The highest clock wins, and is stored** | Chosen. Slot numbers never fall, so replay protection is one comparison, and a tick can be a version. |

## Binding a row to its session

A row has no room for a 32-bit session id, and a wrong binding shows a version that was never written.

| Option | Verdict |
|---|---|
| Low bits of the epoch | Wrong after a wipe, which repeats epochs. |
| "This session began before tick X" | Free, but wrong when a restored owner runs on a lagging clock. Safety would depend on clocks. |
| The same with durations, as in the rooted protocol | Two replayed frames break it, and a restarted reader cannot use it. |
| **One 32-bit check of all sessions in the frame** | Chosen: about 1.2 bits for each row, and safe under any fault. |

The check is all or nothing: each missing session spoils 4% of a reader's frames. I expected that solving the
check for one unknown would make this harmless. It does in steady state, where 0.5% of the receptions are
unbound. It made the cold start the hardest part of the whole design, which I had not expected.

## Repair of entries

A version vector would make every reader track every message. Digests by recipient do not, but in-order
delivery then needs each message to name its predecessors for each reader. I chose those. A 32-bit XOR
digest can be solved over GF(2) for any subset of 24 entries, so one request names all that a reader lacks.
Halving a scope when both sides lack something took up to 14 round trips, and was replaced by an inventory
([fault search](fault-search.md)).

## The ledger against the model

`millbrook`, steady state. The product's figures are from 900 s on, so they include the end of the cold start.

| Line | Model | Product at `acb7f07` | Why |
|---|---|---|---|
| Round | 5.1 s | 6.2 s | Report slots hold a session or a request, and turns are longer ([slot grid](slot-grid.md)) |
| Cycle | 144 s | 183 s | It follows from the round |
| Bits per row | 30.8 | 25.5 | Fewer full rows |
| Sends per report | 7.8 | 9.1 to 9.5 | Heartbeats count as sends, and a longer cycle has more turns |
| Reports captured | 92% | 96 to 98% | Reports repeat their predecessors' rows |
| Nodes that a turn reaches | 70% | 69% | |
| Entries' share of the turns | 23% | 26% | |

Rows take 57 to 60% of the turns' bits, messages 19%, statuses 5%, liveness sets 3 to 4%, digests 3% and
receipts 2%.

## Tried in the models before the build, and failed

Mostly single runs of earlier variants.

| Idea | Result |
|---|---|
| Turns chosen for reader coverage alone | Regions lose contact: p95 of 2,000 s or more |
| Turns for tall repeaters only | Some owners are never heard |
| Turns from positions in a canyon | p95 190 to 620 s; colouring gives 81 s |
| Eager recruiting of radios | The recruits interfere, which recruits more |
| Messages in report slots | 55% reach a repeater |
| A long message that overlaps the report slots | Lost in every round |
| Forwarding by carrier sense; unbounded requests or overdue reports | Collapse |
| Low-power repair by a neighbour during reports | One in four succeeds, and reports suffer |
| Gathering a crew's rows at low power | No gain |
| Fewer reports under a backlog | Worse than longer turns |
| Liveness sets without spreading heartbeats | Evidence 1,300 s old |
| Full rows by each owner's timer | They coincide after a cold start |
| Power control; an extra turn for a named relay; rotating partners | No gain |
