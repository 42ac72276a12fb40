# An overloaded mesh never left its cold start

**Fixed.** Found by the checker on `surge`, which delivered 0.835 of its messages and showed no position for the
whole hour. It was a regression of the fixes for [false gone reports](bug-false-gone.md): `5bce3e4` delivered 0.953.

**Wrong guesses:** liveness sets displace messages, or the admission of requests delays their repair. Changing either
gave 0.786 to 0.870. Listing where each missing message was showed that nine tenths had never reached a repeater.

## Causes and fixes

1. **Owners announced their sessions again and again.** An owner did so after three reports without an echo, but in
   a cold start no row has one. It now waits until the turns have carried three rows for each live owner. If no
   repeater's parity has listed it, five minutes suffice.
2. **Those announcements took all four acknowledgements of a turn.** Senders kept repeating messages that a relay had,
   and a window held 15 to 24 frames. Sessions are now acknowledged last.
3. **Parity got 2% of the turns,** so every radio requested it, in windows too. Three in ten turns with parity now leave
   the liveness set and the overheard entries to the other relays.
4. **Repeaters held different sites.** Four of them took the same turn, which cut the valley in two, and the repair of
   sites waited behind messages. Sites now go first. A repeater whose own site has no acknowledgement repeats it, in other
   turns too.
5. **A relay dropped an entry that only it held,** after one send, or unsent if its turns were full, although it had
   acknowledged it. Such an entry now goes first, and is repeated for 20 rounds or until another relay is heard with it.
6. **Senders retried before an echo could come, and then backed off to 2%.** Grants now tell a radio that the windows are
   congested. It then waits for the echo, persists in proportion to the free grants, and sends no row again.
7. **Receipts spread less far than their messages,** so relays exchanged delivered messages: up to 43% of the turns. A relay
   that holds the message now forwards the receipt like a message, and about six relays in range repeat an undelivered one.
8. **Requests bypassed admission** in frames that had been planned for a lost row, and requests beside a row counted as load.
   The probability stayed at its minimum, so on `wide` a reader that knew of a missing message did not ask for it. Such
   a request now needs admission only while the windows are congested: `wide` seed 1 went from 0.99990 to 0.99998.
9. **Requests for a restarted owner's session were left to parity,** which cannot replace a session. On `churn`, a wiped
   repeater learned of its old session after 3,000 s. Such requests are now answered.

## Measurements

Whole runs of `surge`, seed 2. Each row includes those above it.

| Fixes | Delivered | False gone | Message p99 (s) | Position p50 (s) |
|---|---|---|---|---|
| `5bce3e4` | 0.97396 | 155,065 | never | 179 |
| 1, 2, 3, 6, and the repeats of 5 | 0.99994 | 0 | 486 | 485 |
| 5, 9, and sites first | 0.99996 | 0 | 261 | 662 |
| 4, 7, and [weights for overdue rows](bug-stale-copies.md) | 1 | 0 | 235 | 285 |

With 1 to 3 alone, 53 messages waited at their senders after 1,800 s, against 11 with 6.

**Cost.** Under overload, messages and liveness leave the rows about a tenth of the turns, so positions are staler than
in `5bce3e4`. The shortened `millbrook` of `make gate` has a position p95 of 283 s instead of 236, and a message p99 of
44 s instead of 49. That came with fixes 4, 5, 7 and 9 and the weights for overdue rows, which were not measured apart. Both
baselines are set again.

## Tests

`tests/protocol/test_overload.py`, `tests/protocol/test_repair_priorities.py`, and `test_surge_gets_its_messages_through`.
