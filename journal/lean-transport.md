# A leaner transport

The aim was a message p99 of 28 s and a position p95 of 180 s on `millbrook`, from 40 to 52 s and 293 to 336 s.
[Benchmarks](../docs/benchmarks.md) has the result. Unless a line says otherwise, figures here are from
`millbrook` cut to 2,700 s, one or two seeds. A p99 of such a run rests on two messages, and varies by 5 s.

## The ledger

Decoded from the frames of a run, for the time after the warm-up: seed 1 cut to 2,100 s before, the whole of seed 3 after.

| | Before | After |
|---|---|---|
| Round, cycle | 6.4 s, 188 s | 4.7 s, 178 s |
| Turn payload, both senders | 1,220 bit/s | 1,204 bit/s |
| Its shares: rows; messages; liveness; summaries | 61%; 22%; 4%; 6% | 55%; 21%; 9%; 7% |
| Share of the nodes that one turn's sender reaches | 35% | 35% |
| Sends of a direct message; of a channel message | 10; 13 | 10; 13 |
| Readers with a handheld's fix after 120 s; with a vehicle's | 93%; **79%** | 92%; 91% |

A fix takes 24 bits beside a crew mate's, about 29 on average, and 8 sends. A full row takes 55 bits. A message takes
about 200 bits, of which 89 were its header. So rows have about 700 bit/s, and a cycle of 190 s is what they can carry.
The models that reach 150 s assume a 44-bit header, no summaries and a 7-byte envelope.

**The 100 s that no grid constant removed** were mostly one line: rows were ranked in steps of half an exposure, and
ties went by address. Vehicles have the highest addresses, so under load their fixes died before they had crossed the valley.

## Two small models

A run takes 7 minutes, so most options were first tried in two throwaway models on the product's channel, of 10 s a run:
one of rows alone, and one of messages alone, pooled over 3 to 6 seeds. They matched the product within about 15%.

### Messages

| Option | p99 (s) | Turn bit/s left for the rest |
|---|---|---|
| 4 report slots, 3 turns of 176 B | 51 | 992 |
| 2 slots, 2 turns of 141 B | 32.5 | 891 |
| The same, with successive turns 38% of a half valley apart (the code had the inverse step) | 30.0 | 895 |
| **2 slots, 3 turns of 110 B; of 121 B** | **23.8; 26.4** | 888; 945 |
| 3 slots, 4 turns of 110 B | 25.7 | 900 |
| 2 turns of 141 B, and a named repeater forwards at once, while the turn's senders defer by carrier sense | 25.6 | 803 |
| The same, in a slot of its own | 36 | 769 |
| The named repeater forwards in the next window | 28.5 | 915 |
| The 12 middle repeaters send alone | 29 | fewer sends, equal rows |
| A miss probability for each reader, from positions, in place of exposure | 30 to 31 | 809 to 876 |

The tail is the crossing of the valley, at about 5 km a turn, so more turns help most. **The named forwarder was built
and removed.** In the product it took p50 from 6 to 4 s and p90 from 17 to 14 s, left p99 at 27 to 39 s, and cost 8% of the
turns: a forward reached only 22 of 39 repeaters, because the far sender cannot sense it and jams the other half.

### Rows

| Option, at 19 rows/s | p95 (s) |
|---|---|
| Ranking in steps, ties by address; ties in rotation; no steps | vehicles 208; 177; 177 |
| A miss probability for each repeater site, knowing which lie upstream | 3 to 7% better. Not built. |
| Hold a crew's rows until the crew has reported | 180 to 197 |
| Only tall repeaters take turns | 165 to 205 |
| Three relays in a turn | 194 to 258 |
| Strong radios lower their power | p99 320 to 282 |
| One retry after 40 s without an echo | 186 to 180, p99 368 to 320 |
| Still owners skip every second cycle | 180 to 172. Not built: evidence would be too old. |

With enough room, p95 is the cycle plus a few seconds, and the ranking does not matter. With 15% too little it doubles.

## Changes in the product

| Change | Its effect |
|---|---|
| 2 report slots and 3 turns of 110 B, 8.6 owners in a slot, no ranking steps | Message p99 21 to 27 s; position p95 555 to 908 s, for lack of room |
| A still owner's echo is a heartbeat, and it rewrites its position once an hour | Part of the same run |
| Telemetry at a third of its weight | 555 to 476 s, 908 to 772 s; far readers then never get some, so it is back at two thirds |
| No liveness sets with ages among many repeaters | 555 to 502 s, 908 to 776 s; liveness 9% to 5% of the turns |
| Fewer summaries, an implied chain id, shorter row headers, turns of 121 B | 206 s; summaries 9% to 4%; 11 bits of a message; 3% of the rows |
| Strong radios lower their power | 221 to 206 s |
| One summary of all topics with recent records | `wide` p99 82 to 36 s, with slower ageing; costs 4% of the turns, then half of that with longer intervals |
| A pushed channel message brings its predecessors' headers | Requests for headers 35 to 2 in 100 rounds; costs 1 to 2% |
| No reuse of colours in the first 4 laps | The first 200 s had three times the frames, and each reached a sixth. Map fill 785 to 725 s. |
| Turns of 143 B instead of 126 B | 201 and 229 s to 195 and 198 s; `surge` 2,215 to 1,506 s; p99 unchanged within the noise |
| No retry while turns have no room for echoes, and no ageing within a lap | `surge` p99 1,680 to 73 s, `thousand` 425 to 40 s (the first of each pair is of a whole hour) |
| Only a liveness set that omits an owner counts as its loss; any repeater's route serves for all; a returned radio wants only its own mail | `churn` p99 151 to 46 s, position p95 1,503 to 881 s, with the grid |
| Lower exposure limits (2.5 and 1.3) | 201 to 189 s, but `surge` p99 73 to 120 s. Not kept. |

## False gone reports on `churn`

Each was at a reader that had been cut off, and whose evidence of some owner was then 510 to 545 s old. Runs of 2,700 s, seeds 2 and 3:

| Build | Reports |
|---|---|
| The shorter round, without retries under overload | 24 (seed 3) |
| Evidence is due a minute earlier, and an omitted owner retries | 7, 1 |
| A weak reader is taken to miss 72% of the turns, not 55% | 1, 2. Those left were two or three lost reports in a row. |
| 63%, and an omitted owner takes a window from 330 s | 0, 1 |

This doubles liveness on `millbrook`, from 4% to 9% of the turns, and costs about 20 s of position p95. A wrong answer ranks above that.

## Urgent records

The highest `urgent_delay_s` on `mayday`, cut to 2,300 to 2,700 s:

| Build | Seeds |
|---|---|
| First in every turn, out of turn at the front, and in two report slots besides the window | 247, 307 |
| Radios that overhear it repeat it | 95, 47 |
| The first relay sends at once; other senders back off to 12% when windows are congested | 42, 49 |
| A send out of turn counts a quarter; weak senders persist again | 113, 56, 45 |

The median is 13 to 20 s. Once a relay has the call, all readers have it within about 15 s. The tail is the uplink of a weak crew whose repeaters have
crashed: a window then holds 20 frames and a report slot 13, and five neighbours that repeat the call at once collide with each other.
So the final build weighs a neighbour by its best link. The 113 s were a call that waited for its sender's earlier direct message, which is now pushed with it.

## Wrong guesses

- **Heartbeat rows as the carrier of liveness.** They cost 9 bits each where they are scattered, and 125 bit/s in all. They also satisfied
  the expiry risks, so no set was sent, and weak readers reported up to 27 owners gone without any fault. Risks are now kept for two audiences.
- **Sets only at even minutes,** so that relays would merge the same one: no gain.
- **A code for rows that remembers two ticks:** 34.6 to 34.5 bits. A turn's 16 rows come from 7 places in the roster, so most follow a jump.
- **Three report slots** raise the share of captured fixes from 92% to 97%, but cost 8% of the turns, and did not remove `churn`'s false gone reports.

## Open

- `morning` and `churn`: each new or wiped radio needs about 40 kbit of old messages, headers, statuses and identities. Answers take
  280 bit/s, and positions get what is left. Both marks cannot hold at once with these records.
- `surge` and `thousand`: messages alone take over half of the turns. A direct message still spreads everywhere, because every relay wants every body.
- `mayday`'s replies: each gets one send, and then waits up to 10 minutes at the front of its spread. They need a direction.
- Telemetry gets 3 sends, and reaches half of the readers.
