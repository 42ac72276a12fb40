# The missed marks: limit, distance and attempts

Figures are of 0.5.0, in seconds, on the worst of three seeds. A limit is that of this grid unless it says otherwise. "Model" is one of the [three models](overload.md#three-models-and-what-they-ruled-out);
"derived" is arithmetic from measured rates, not a run. The [simulator's marks](simulator-speed.md#the-marks) have their own table.

## Messages

| Mark | Measured / mark | Limit | Tried |
|---|---|---|---|
| `millbrook` p99, `storm` p99 | 32/25, 36/28 | 26 if every relay sends every message in every turn (model). The order of the turns sets it | [Shorter turns, preemption, a named forwarder](lean-transport.md#messages), forwarding in the window, the value of a send. `prefer=messages` gives 28 |
| `millbrook` acknowledgement p99 | 22/18 | Up to 4.7 for the window, and up to a lap of 32 if one repeater has captured it | Turns of 110 B give 15 to 18, and positions of 253 to 275 |
| `millbrook` maximum | 383/120 | A reader that misses every push waits for a summary, and then for its report slot, 178 (derived) | [Peers](peer-repair.md), requests first in the own slot, keeping a difference. It was 588 |
| `wide` p99 | 48/40 | 33 if every relay sends every message (model) | More repeats gave 38 and 44, with positions 25 staler |
| `thousand` p99 | 77/40 | 28 without load (model). Its acknowledgement p99 is 57, because weak senders lose busy windows | Fewer frames in windows took it from 147 |
| `surge` p99 | 199/40 | The same as `millbrook` once a repeater has the message. Acknowledgements take 183: a weak sender needs a window of under about 5 frames, and the worst minutes have 10 to 14 | [Overload](overload.md) took it from 1,266. A later retry, and sends in turn slots, gained nothing |
| `morning`, `churn`, `implosion` p99 | 52/30, 56/45, 41/30 | `millbrook`'s 26, plus the windows that requests take | The same changes; they were 46, 74 and 62 |
| `mayday` p99 | 482/180 | 340: repeaters capture 2.5 of 180 messages in a window (derived). The calls take a further 2 minutes of windows | Older messages first; a later retry. It needs a second window |
| `mayday` urgent | 30.5/30 | The median is 7, and the other two seeds have 19 and 23 | [Call frames](urgent-and-confirmations.md#call-frames) took it from 49 |
| `district` p99 | 20/15 | A lap of 8 turns, and a window | [Crew reports](crew-reports.md) gave 12 to 14, and cost `millbrook` 25 s of staleness |
| Delivery on `surge`, `wide`, `mayday` | 0.99998/1 | One or two weak readers, whose repair needs more than the last 5 minutes of quiet | As for the maximum |

## Positions and telemetry

| Mark | Measured / mark | Limit | Tried |
|---|---|---|---|
| `millbrook` p95, moving p95, `storm` p95 | 224/140, 252/200, 239/220 | 178 with twice the room, which is the cycle (model). A cycle of 140 needs a third more room than the turns have | 3 report slots, more owners in a slot, crew reports, longer turns, 30 variants of the choice of rows |
| Worst owner, worst reader | 754/400, 323/300 | One lost report makes 356, and two 534 (derived) | [The lifetime weight](zone-coverage.md), lower power of strong radios, retries |
| Telemetry p95 | 2,139/600 | A full row comes every fifth cycle, 890. The mark needs about three times its 10% of the turns | [Its weight](lean-transport.md#changes-in-the-product) trades it for positions |
| Map fill on `millbrook`, `morning` | 627/420, 1,313/420 | Two cycles, 356, for 95% of the reports. On `morning` the 260 still owners must be repeated too, which takes a third of the turns in each cycle (derived) | [The cold start](cold-start.md); a weight by age gave 15% on `morning` |
| `morning`, `churn` p95 | 518/200, 1,161/220 | A booted reader lacks every position until the map has filled. `churn` has 995 with twice the room (model, from 1,769) | [The budget of answers](overload.md#the-frontier-between-catch-up-and-positions) gives 371 and 760 at the expense of catch-up |
| `wide` p95 | 353/250 | 293 with the best choice of rows (model) | Zones |
| `surge`, `thousand`, `mayday` p95 | 2,089/400, 1,766/400, 926/350 | Rows have about 19%, 33% and 32% of the turns. `thousand` has 966 with twice the room (model) | Fewer repeats under load, cheaper liveness, a shorter cycle. Keeping a crew's messages in its zone is not built |
| `district` p95, p999 | 62/45, 153/150 | With a cycle of 77, a reader that hears every report at once has about 60 | Crew reports gave 56 |

## Recovery

| Mark | Measured / mark | Limit | Tried |
|---|---|---|---|
| Catch-up on `implosion`, `settle` | 452/120, 904/120 | 13 to 82 for the bytes alone. Five of seven seeds of `implosion` have 201 to 273. The tail was not traced | [Repair](repair.md), peers, slower offers, one answer to a request |
| Catch-up on `morning`, `churn` | 480/300, 670/180 | Each new radio needs about 40 kbit, and answers have about 280 bit/s | The budget of answers trades it for positions |
| Convergence on `settle`, `district` | never/400, never/120 | Every reader needs every last telemetry. On `settle` that is 640 full rows of about 50 bits at 13 sends, 350 s of all turns, after a cycle of reports (derived) | [Summaries of rows](bug-slow-convergence.md). Large meshes do not converge in their quiet period |
| False gone on `churn`, `implosion` | 3/0, 16/0 | A reader that is cut off with evidence over 510 s old cannot know. Trucks among the other partition's repeaters hear few sets | [Five settings of liveness](overload.md#false-gone-reports). Requests for a set by such readers are not built |

## The 60 s promise, and the live mesh

| Mark | Measured | Limit | Tried |
|---|---|---|---|
| No copy over 60 s stale, up to the channel's capacity | It holds at 15 radios and on `crew`. The stalest copy has 61 to 68 s at 20 to 30 radios, 130 s at 35 and 221 s at 40 | Two cycles, for one lost report, fit into 60 s up to about 30 radios. Two successive losses exceed it at any size | [Short turns](slot-grid.md), one retry. The figures are from `cellmesh capacity --protocol cells --radios 15,20,25,30,35,40` |
| `thousand` live, under 0.1% of frames dropped | 0.12%, 0 and 0 | A node's timer waits for its disk, 65 ms at p99 | [Resolving a slot at its end](live-timing.md) |
