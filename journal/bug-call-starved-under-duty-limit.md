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
