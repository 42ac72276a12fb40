# Slotted gossip in deep meshes

The target, for generated canyons (90 radios, 16 repeaters) and handheld chains (80 radios), is a
message p99 of 45 s, a position p95 of 120 s, full delivery, and convergence in the final quiet.
**It is only partly met**; see the last table. Times are in seconds. Every figure is a single run,
and one bad cold start can triple a p95, so small differences prove nothing. A short run has about
25 messages, so its p99 is close to its maximum.

## The problem

Three canyons gave a message p99 of 96, 64 and 857, a position p95 of 166, 108 and 245, and a
telemetry p95 of 1,370, 1,307 and 1,981. Traces of recruitments, of each link's delivery, and of the
version that each relay holds showed these causes.

1. **Starvation compounds.** A row's lag grew by a constant for each version received. A relay that
   forwards one version in three lowers the row's priority at the next relay, and so on. Now the lag
   grows by the time between the two versions, and a first version counts as 900 s.
2. **The root timed out.** Its tick travelled only in beacons, and stalled over 15 hops. Each timeout
   split the tree, and radios were recruited to join the parts. Now every turn on a single path
   carries the route, for 4% of its bits.
3. **Large backlog entries rarely fitted**, because unsent rows reserved most of a turn. On a single
   path, rows now reserve a third at most.
4. **Two colourings mixed.** A repeater that briefly heard six others took its site colour among
   neighbours that had not. Neighbours now count by delivery ratio, and a repeater that holds all
   sites always takes its site colour. That order makes a second turn in each lap safe.
5. **Sites and solved sessions stopped after a few hops** in the cold start. Both are now passed on.

The table of all claims is gone. A relay states its own colour and one neighbour's, and a colour costs
the delivery ratios of the neighbours that state it.

## Each mechanism removed alone

Message p99 / position p95 / telemetry p95, in two tuning canyons of 2,100 s, with three turns a round.

| Removed | Canyon 2 | Canyon 3 | Decision |
|---|---|---|---|
| Nothing | 60 / 64 / 60 | 62 / 82 / 172 | |
| Row ARQ (`note_lost_turns`) | 52 / 74 / 109 | 119 / 99 / 243 | Kept |
| `SINGLE_PATH_EXPOSURE` | 43 / 87 / 160 | 53 / 272 / 888 | Kept |
| The route in every turn | 51 / 181 / 357 | 39 / 378 / 702 | Kept |
| The lower heartbeat weight | 52 / 116 / 240 | 72 / 173 / 344 | Kept |
| Site colours and the second turn | 55 / 114 / 246 | 70 / 113 / 261 | Kept |
| A fix's lag by elapsed time | 57 / 74 / 70 | 61 / 228 / 301 | Kept |
| Forwarding a message once in a window | 54 / 76 / 111 | 157 / 84 / 150 | Kept; weak evidence |
| Answering an outdated row | 43 / 68 / 90 | 117 / 95 / 201 | Kept; weak evidence |
| Sites for a new peer | 51 / 66 / 90 | 51 / 104 / 232 | Kept; weak evidence |
| Forwarding solved sessions | 47 / 64 / 74 | 53 / 109 / 251 | Kept; position p99.9 rose to 1,382 and 931 |
| `PATH_REFRESH_LAG` | 44 / 67 / 87 | 60 / 84 / 143 | Kept; position p99.9 rose from 182 and 191 to 1,029 and 998 |
| Expiry of a radio's old offer | 54 / 66 / 77 | 67 / 84 / 170 | Deleted |
| A cost for the opposite colour | 32 / 295 / 467 | 53 / 82 / 159 | Deleted; inconclusive |

Cause 3 was not measured alone. Neither was the neighbour timeout of 7 laps instead of 8, which
lets an isolated radio take a turn within the 120 s that a fuzzing test allows.

## Failures

| Option | Result |
|---|---|
| A second turn for any repeater whose colour costs little, without site colours | It jams recruited radios: position p95 of 105 and 160 in two chains, against 63 and 97 in shorter runs with no reuse |
| `RECRUIT_COST = 50` | Position p95 of 142 and 99 in two chains, against 141 and 66 |
| Lowering a link's margin by up to 8 dB for lost turns | Position p95 of 60 against 77 in a chain, but 252 in a canyon |
| Counting only repeaters as parallel paths | 52 / 98 against 252 / 77 in a chain; inconclusive |
| Gray-coded site colours, to equalize the two directions | 39 / 75 and 50 / 90, against 60 / 64 and 62 / 82. Promising, but it changes dense meshes too |
| `MISS_SHARE = 0.06`, relying on ARQ | Position p95 of 180 and 100, against 151 and 106 |
| Two turns of 88 bytes, which `SHORT_TURNS` selects for these canyons | Position p95 of 574, against 177 with three full turns, in the first 1,400 s; 426, 238 and 310 in full runs |
| Ignoring overheard turns at a recruited radio | It fixes the open defect below, but three other tests fail |

## Scenarios that were not tuned on

Message p99 / position p95 / telemetry p95 / convergence, in full runs with channel seed 1. The number
in a name is the seed of `cellmesh generate`. All messages were delivered unless stated. **The canyons
ran with `SHORT_TURNS` disabled** (`MAX_FRESH_CYCLE_US = 1`). The last column also includes the changes
to dense meshes made since `3123bca`; with those alone, `district` gave 13 / 65 / 144 / no.

| Scenario | `3123bca` | After |
|---|---|---|
| canyon11 | 1580 / 161 / 1842 / no | 61 / 67 / 78 / no |
| canyon12 | 2301 / 130 / 1101 / no | 29 / 114 / 313 / no |
| canyon13 | 41 / 85 / 845 / no | 33 / 66 / 133 / no |
| chain11 | inf / 93 / 697 / no; 99.9% delivered | 39 / 63 / 187 / no |
| chain12 | 71 / 93 / 1040 / no | 591 / 71 / 200 / 214 |
| chain13 | 36 / 60 / 815 / no | 40 / 58 / 136 / 267 |
| crew | 9 / 20 / 4 / 69 | 13 / 20 / 4 / 20 |
| district | 17 / 63 / 114 / 222 | 17 / 65 / 142 / no |
| norep | 40 / 48 / 177 / no | 25 / 46 / 47 / 104 |

## Open

- Message p99 and convergence miss the target. In the traced runs, the readers that had not converged
  were mostly behind a link with a margin near 0 dB, which RSSI overrates.
- A recruited radio that heard many repeaters could hold a message that its child never got. That is
  [since fixed](bug-messages-starved-in-turns.md).
