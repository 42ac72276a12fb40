# Under a duty cycle limit, radios relayed no emergency for hours

- **Found by:** a model tester.
- **Cause:** A relay could spend its reserve only on a turn with a message. Its reports needed less balance than any other turn, and took all that accrued.
- **Fix:** A turn with a call that a peer may lack leaves no reserve. A status, a name, a walk-in's identity and a log of calls count as mail.
- **Cost:** Those turns take airtime from reports. The retries of a call are bounded as before, and so is the duty cycle.
- **Test:** tests/protocol/test_limited_calls.py.

Four radios in a line at 1%, 20 seeds in process, from the write until the far end holds it, in seconds:

| Write | Before: median, worst | After: median, worst |
|---|---|---|
| Emergency | 13 seeds over 3,600; the best 895 | 20, 60 |
| Status | 11 seeds over 3,600; the best 170 | 20, 1,310 |
| Routine message | 25, 1,025 | 25, 1,025 |

Positions still wait for a whole turn, which such a line seldom affords.

## The fix delayed the next urgent message

A model tester found that an urgent message 15 s after a call took far longer than before. The repeater had spent its whole reserve on that call:
each turn with it was filled to about 107 bytes, and was repeated for peers that had no airtime for an echo.
Now a repeat leaves the reserve that mail leaves. That helped only a little.
We also tried short turns: one that spends the reserve has only calls and acknowledgements.

Three radios around a repeater at 1%, five calls on each of six seeds, in seconds:

| Variant | Call: median, worst | Message: median, worst |
|---|---|---|
| 0.5.0 | 22, 152 | 7, 137 |
| The first fix | 5, 133 | 85, 297 |
| Short turns | 3.5, 97 | 44, 277 |
| Short turns, and the call log is no mail | 4, 431 | 55, 416 |
| Short turns, and a repeat leaves 1.2 turns | 3, 97 | 28, 178 |
| Short turns, and a repeat leaves 0.5 turns | 3, 97 | 17, 147 |
| **Whole turns, and a repeat leaves 0.5 turns** | 4 | 51 (66 with the texts of the test) |

We landed the short turns, and took them out when another model tester sent an urgent message every 120 s over three repeaters. No whole turn was then ever affordable:
the position p95 rose to about an hour, and urgent messages waited up to 39 minutes for their predecessors. With a whole turn after 2, 3 or 5 short ones, the p95 was still 19 to 61 minutes.
Without short turns it is 7 to 10 minutes, and the slowest urgent message takes 10 to 21 (three seeds).

A larger reserve for repeats delays the call itself: on the line of four, the worst of 20 seeds is 74 s with 0.5 turns, 127 s with 1, 103 s with 1.5 and 468 s with 2.4.

**Fixed** by [the sweep's priorities](limited-sweep.md): a turn is cut to the balance of what it carries, so only the call itself spends the reserve, and evidence has its own turns.
In 120 trials the message takes 9 s in the median and 46 s at worst. Test: `test_call_leaves_airtime_for_the_next_urgent_message`.

## Statuses as mail caused false gone reports

A canyon at 1% with 40 statuses and no faults reported running radios gone. We did not trace a report, and the samples are small:

| A status or name counts as mail | Seeds with a false report | Delivered | A status on the line of four |
|---|---|---|---|
| At every relay | 2 of 9 (3 and 14 reports) | 35.4% | Arrives |
| Nowhere (measured with no cell as mail) | 0 of 9 | 37.2% | Starves again |
| **Only at a radio that hears no repeater** | 0 of 8 | 37.2% | Arrives |

No test has that canyon, which takes a minute for each seed. The line has `test_most_statuses_cross_three_limited_hops_within_ten_minutes`.
