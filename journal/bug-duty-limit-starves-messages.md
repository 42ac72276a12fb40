# Under a low duty-cycle limit, short frames starved the long ones

**Found by** two independent testers (models), the core and the client record.

**Symptom.** At a limit of 0.02, 6 or 7 of 10 messages stayed `pending` for up to an hour while their senders sent
positions. After a first fix, at 0.01, the only repeater sent 98 window frames and no turn in 4,330 s, with 20 false gone
reports; and 8 of 12 cleanly stopped radios sent no notice.

**Cause.** A node skips a slot whose airtime exceeds its balance. Whichever frame is shortest spends the balance first.

**Fix.** A frame must leave the airtime of the more important ones: a report that of a due window, a relay's report or
window that of a turn, and every frame that of two shutdown notices. A relaying radio keeps one window between two turns,
because its turns may reach nobody. Neighbour timeouts follow the interval between turns that the limit allows, not the
lap, so that radios no longer take a limited repeater for dead.

**Wrong guess.** That only reports starve other frames.

**Cost.** Rows wait while a message does. At 0.01, the first frame after a boot is about a minute later.

**Now [refused](minimum-duty-cycle.md).** At 0.001 a node has 3.6 s in an hour, or three full turns. One repeater and three radios gave 16 false
gone reports in 9,000 s, and made a third of the deliveries. The same mesh at 0.01 gave none, and made all; [a larger one](bug-limited-repeater-gives-false-gone.md) needed another fix.

No schedule keeps both promises there, at the default modem setting:

| In one hour | Airtime |
|---|---|
| The limit | 3.6 s |
| The shortest liveness turn (16 B, 0.29 s), often enough for two hops without any loss: every 420 s | 2.5 s |
| The same, if one frame on the way may be lost: every 280 s | 3.7 s |
| One window with a message (49 B) | 0.53 s |

The intervals follow from the timeout: 900 s, less 60 s of rounding, over two or three intervals. The channel loses 5% of the frames,
so at 420 s about one renewal in ten is at risk, and at 280 s the repeater is over its limit before any session, position or message.
A schedule that sends only evidence would lower the count, and deliver nothing; it was not built. The bucket accrues only 1.8 s
in an hour, because it must also hold a whole turn.

**Tests.** tests/protocol/test_airtime_limits.py; `test_lowest_duty_cycle_limit_gives_no_false_gone_report` requires the refusal,
and no false gone report at the least limit.
