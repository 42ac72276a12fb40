# Leaf relays, and what other random streams found

**Problem.** On 12 fresh random streams, 26 default tests failed at least once. We traced one failure of each, frame by frame.

## Leaves

A lone repeater needs a partner, a radio whose turns acknowledge the repeater's records. Radios also relay for a lease after a cold start, a crash of their
repeater or a backlog. Each of them repeated every message, answered every request and wanted every body, although all its neighbours heard the repeater.
The partner also changed after three lost turns, and the new one then fetched a whole ring.

**Decision.** A radio whose parent is a repeater, and which no child has named for a lease, repeats nothing from a repeater's turn, uses no window for others' messages,
sends no summary or announcement, and wants only its own mail. A radio that picks a running relay as its parent does not name it, so a leaf always says that it resigns, and
any child then does. A root keeps a silent partner until it has a record to acknowledge. Dense meshes keep their own rule.

Message p99 and position p95 in seconds, with all changes of this entry:

| | Before | After |
|---|---|---|
| `crew`, seed 1 | 5, 19 | 5, 19 |
| Canyon, seed 1 | 118, 100 | 54, 93 |
| Handheld chain, seeds 1 and 2 | 117, 60 and 62, 60 | 38, 56 and 95, 60 |

These runs have few messages, so their p99 is one or two of them. They show no loss, and prove no gain.

**Leaves do not cure a fault storm.** `crew` with a backlog of 120 direct messages, and a crash every 10 s for 10 minutes, a fifth with a wipe. Seeds 1 to 6:

| | Message p99 (s) | Convergence (s) |
|---|---|---|
| 0.4.0 | 29, 39, 233, 604, 545, 427 | 64 to 231 |
| Now, without leaves | 30, 15, 520, 825, 662, 531 | 63 to 333 |
| Now | 29, 21, 541, 680, 445, 1,014 | 75 to 384 |

Every run delivered everything. The backlog is slower than in 0.4.0 with or without leaves, and that is not traced. In the slowest run, the sender had one turn
in 8 s with about four messages, and up to seven radios offered its messages in one window.

## The other causes

| Symptom | Cause | Change |
|---|---|---|
| A message overtook one of a lost disk without a notice (10 of 12 streams) | The reader missed the turn with `FORK`, and got the message in a window | The notice [travels with the message](wrong-answers.md) |
| A shutdown reserved no window (10) | An `END` with a text hash takes 94 of a report's 96 bits | The two alternate |
| A returning owner was shown at a replaced position (5) | As a relay it sent a row after its `END`, which readers took for one of the next boot | Its rows keep the tick of the `END` |
| A gap notice took over 120 s (4) | It needs a request after the timeout, and a relay's request also waits for its turn | The interval allows for that lap |
| A new parent acknowledged a message and did not pass it on (1) | The sender's own turn counted as an echo, which cancelled the offer | It no longer does where repeaters are heard |
| A reader lacked one of 60 messages after 600 s (1) | Each split of a range took a request in a shared report slot | A filter that does not fit takes a window: 250 to 550 s on 12 streams, against 250 to 830 s |
| 20 senders took over 150 s (1) | First attempts of offers ignored the grants | They defer: 95 to 126 s, against 88 to 155 s |
| Wiped readers of `crew` showed a repeater as `catching_up` after 120 s (1) | Radios' rows also come in reports, but answers left no room for a repeater's own | It precedes a backlog once in a cycle: late on 0 of 20 streams, against 2 of 10. Doing so only after a boot left 2 of 10 |
| At SF12 with 60 repeaters, a wiped reader lacked a message after an hour (3 of 6) | A topic that a relay had never summarized kept a score below 1, so the reader heard no summary of its mail in 406 turns | The score grows from the boot: 6 of 6 streams pass |
| Two hidden limited relays collided in most turns (2) | Their retries had one fixed interval | It is random: 1 of 20 streams |

Six tests had a precondition that depended on the stream, such as which radio relays, and now force it.

## Open

- At SF12 a round takes 33 s and has one window. `slow_modem` has an acknowledgement p99 of about 430 s, and one run in 6 to 18 ends with a missing delivery.
  Deferring to a grant for one round instead of two gave 405 s on 18 seeds, and no reservation for a single receipt gained nothing more. Neither was kept.
- A backlog of 100 messages took over 120 s after a heal on 1 of 24 streams, when the sender's turns collided with the repeater's.
- A polygon that exceeds a turn misses its 120 s in a storm on 3 of 12 streams. It was 6 of 9 while a relay drew a new first part for each pass, and so could omit the start.
