# Simultaneous calls for help jam each other

**Open. Found by** a model tester, on separate processes. Twenty radios under one repeater raised an emergency at once in an idle mesh, and the slowest reached that repeater after 420 to 524 s. With ten it took 125 to 187 s.
In the test's mesh the twenty need 326 s, and five arrive in the first minute. No call is lost.

**Cause.** The rules for a call assume one or a few callers.

- A caller takes each of its first six windows, and then one with a probability of (6 / attempts)². That floor (`UrgentCalls.get_probability`) overrides the backoff, the division of the window among the contenders, and a grant to another radio.
- Each caller's first call frames are certain in every kind of slot, and only its own sends make them rarer.

| Time after the calls | Windows | Frames in them | Received by the repeater | Grants |
|---|---|---|---|---|
| 0 to 60 s | 12 | 215 | 0 | 10 |
| 60 to 180 s | 24 | 143 | 0 | 22 |
| 180 to 326 s | 27 used | 54 | 13 | 24 |

The repeater grants nearly every window, and the other callers destroy each granted frame.

**Attempt.** Without the floor, the slowest call of that run takes 175 s, and call frames still jam the first minute. It was not kept: the floor is what makes a single call fast on a loaded mesh,
and the bug was found too late to measure that. One window for each call would need 100 s.

To try: no floor and no call frame in a window that is granted to another caller.

**Test.** `tests/field_faults/test_simultaneous_calls.py`.
