# Backlogs and storms in the message window

**Problem.** At `74443c7`, the message p99 was 502 s on `mayday`, 234 s on `surge` and 128 s on `blackout`. The audit's busiest sender needed 10 to 20 s for each acknowledgement.
[The profile](time-at-the-limits.md) put most of that before the first repeater, and [the last analysis](overload.md#what-is-left) asked for a second window.

**Decision.** The grid is unchanged. A second window and longer frames were built, and made things no better or worse. The windows were not too few:
senders spent them on repeats of what a repeater already had. `mayday`'s limit is the room in the turns.

**Method.** Pickled simulations of 640 nodes were continued for 400 to 800 s under each variant, and every frame was decoded. A figure from those covers the heaviest minutes only,
and varies by about 20% with the random stream. Two throwaway models used the channel's gains: one of the window, and one that replays a run's turns with another ranking.

## What the frames showed

| Finding | Evidence |
|---|---|
| Among many senders, one or two repeaters capture a frame, and their turn is up to a lap away | `blackout`'s sender sent 47 frames for 31 frames' worth of messages. In `surge`, a backlog took 9 to 18 s for each message |
| The repeats drown the weak senders, whose backoff then grows | `surge`: 4 repeats for every 6 frames that were needed. One message lost 9 windows in 235 s |
| A window can capture far more than 2.5 messages | 7.2 frames of 20, of which 3.1 were repeats |
| Calls take the turns | `mayday`: 37 sends of each call, 53 to 83% of the sent messages for 150 s. A direct call had 28 to 38 of them after its delivery, because its receipt left the recipient 50 to 110 s late |
| The reservation for calls idles the window for 140 s | 112 to 118 replies wait at its end |
| A hole in a channel's stream is expensive | Each of 600 readers requests it within two rounds, in the report slots |

## The changes

| Change | Alone, from the pickled runs |
|---|---|
| A backlog goes on while echoes are due (`sync/in_flight.py`) | `blackout` p99 117 s to 62 and 90 s |
| Under load, a retry waits for the echo | `surge` 385 and 262 s to 107 and 91 s |
| That wait is shorter for a weak sender, and ends at a near repeater's turn | `surge`'s uplink p99: 100 and 71 s; 46 and 58 s with the first rule; 44 and 52 s with the second. The final code had 53 to 82 s |
| The echo of a later window repeats the earlier one at once | 100 mixed messages in `millbrook`: 391 and 338 s to 334 and 283 s; requests 3,719 and 2,354 to 1,542 and 1,795 |
| A near turn without the echo does so too | Crossing p99 of that backlog 77 and 107 s to 50 and 46 s |
| The wait applies only to laps of over 4 rounds | The burst of 440 at 8 repeaters, mean p99 of four seeds: 614 to 580 s |
| The receipt of an urgent message is urgent | `mayday`'s crossing p99 364 and 343 s to 236 and 201 s. Whole runs: 485 and 456 s to 415 and 417 s |
| [Receipts and offers yield after a call](bug-calls-starve-routine-messages.md) | The slowest routine message among endless calls, mean of 12 seeds: 54 to 33 s |
| [Bulletins take report slots](bug-calls-starve-routine-messages.md#a-polygon-in-a-storm) where those hold a turn | A long polygon in a storm misses 120 s on 6 of 16 seeds, not 10 |

**Cost.** A faster backlog to a large channel causes more requests, since its frames overtake each other in the turns: 500 to 760 in `blackout`'s backlog, against 173. The oldest evidence
in those runs was 447 to 477 s. The mixed backlog left positions with a p95 of 385 to 415 s, against 385 s. The burst of 440 has a p99 of 580 s, against 524 s, as the mean of four seeds that differ by 160 s. Its test has 678 s, against 735 s.

The wait first began at 6 senders in 8 rounds, which 37% of `millbrook`'s messages meet. On 8 seeds, a build with that and others' changes had an acknowledgement p99 of 23.9 s, against 20.8 s.
It now begins at 8 senders, which 17% meet; that gain was not measured alone. `surge`'s heaviest minutes then had a p99 of 86 to 149 s, and from 9 senders 110 to 180 s.

## Whole runs

Seeds 1 to 3, on builds in between that also had others' changes. None had a false gone report.

| Message p99 (s) | `74443c7`, worst | Now | Mark |
|---|---|---|---|
| `surge` | 234 | 80 to 102 | 60 |
| `blackout` | 128 | 83, 85 and 161; on later builds 117 and 120 | 90 |
| `mayday` | 502 | 376 to 417 | 180 |

## Tried without gain

| Option | Result |
|---|---|
| **A second window:** while calls reserve the first, waiting senders use both report slots | The uplink's median fell from 99 to 28 s, but its p99 only from 274 and 445 s to 241 and 295 s. The message p99 was 384 and 391 s, against 362 and 465 s. Confirmations missed their mark (323 and 345 s), and evidence aged to 683 s |
| The same without limit, in the model | Worse than one window, and two in three reports were lost |
| **A longer frame** for a backlog, from the last report slot | 532 s and over 750 s for 100 messages, against 283 and 334 s. Nine reports drown it, and each loss is a hole |
| The same only under a grant, with a reservation in each frame, and full deferral to grants | 623 s. A restarted crew: 130 to 255 s, against 135 to 195 s. With three report slots, 155 to 290 s |
| A shorter reservation for calls, 1 to 3 rounds | Uplink p99 331 and 263 s to 231 and 250 s, but the turns then queued: message p99 415 and 471 s |
| Replies at low power in reserved windows | 301 to 390 s, but two calls took 31 and 32 s |
| Among few relays, ending the reservation once a relay has the call | Routine messages gained, but a later call in a storm took 51 s, against 19 s at most |
| Older messages first in the turns, with receipts in busy windows | `mayday` 344 and 395 s against about 410 s, but `surge`'s p90 rose from 45 to 66 s |
| Ranking by the chance of reaching a repeater that the reader hears, in the replay | `mayday`'s p90 382 to 318 s together with age; no gain on `surge`. Not built |
| Half a lap's wait for every sender, then a probability of 0.8 | `surge` 135 and 298 s |
| A relay holds a channel message until it has the earlier ones | A quarter fewer requests, and no faster |
| Repeating a hole in every window | 383 and 283 s, against 334 and 283 s |
| In the model: windows for weak senders alone; lower power for strong ones; grants that silence all who hear them | Uplink p99 242, 234 and 219 to 233 s, against 248 s |

**Wrong guesses.** That capture makes throughput grow with the senders: shadowing is fixed, so the same senders block each other until some are silent.
That peer frames drown weak senders: without them 30% of the needed frames would be captured, not 29%. Without rows, receipts, statuses and repeats it would be 50%.

## What stands in the way

- **`mayday`, mark 180 s.** The turns carry about 4 messages a second. The 260 s from the first reply to the mark of the last hold about 1,080 sends. Calls took 470 and now about 330,
  and other channels 120. That leaves 4 for each reply, and a reply has 2.5 before its delivery and 3 after it, because each repeater wants every message.
  The reservation keeps most replies from starting for 140 s of those 260. So the mark needs weaker protection for calls, and direct messages that stay off most repeaters.
  Liveness sets take 16 to 20% of the storm's turns, and confirmations 10 to 17%.
- **`surge`, mark 60 s.** In its heaviest minutes the uplink's p99 and the crossing's are each about 60 s or more. A message that one repeater captured waits up to a lap for its first turn,
  and half of the frames in windows are rows, statuses and receipts.
- **`blackout`, mark 90 s.** A window holds 3 of its messages, so 100 need 150 s, and the last waits about 55 s. Each needless repeat adds 4.8 s, and runs have up to nine.
- **A backlog, mark 3 s for each message.** A window holds two of 30 characters, which gives 2.4 s. In `millbrook` it takes 2.9 to 3.5 s, from 4.1 s.
  In `surge` it took 6 to 11 s on an earlier build, from 9 to 18 s: a weak sender loses every other window there.
- **A restarted crew** has 36 messages that each need a whole window: 170 s. In quiet, 3 to 6 rows share each of those windows. It takes 175 to 260 s, as before.
- **The burst of 440** needs 147 frames, and 8 repeaters capture about two useful ones in a window, so about 400 s.
- **SF12** has a round of 33 s, so two lost windows and an echo exceed 120 s. The acknowledgement p99 is 260 to 670 s, as before.
- **`millbrook`.** Over 99% of the first frames are captured, so its uplink is the wait for the window: 2.4 s typically, and 4.7 s at most. None of this changes that.

## Tests

`tests/protocol/test_window_backlogs.py`, and `test_receipt_of_an_urgent_message_overtakes_a_storm`.
