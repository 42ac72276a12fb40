# A call for help waited behind the other cells

- **Found by:** the fault search: `call_not_converged` in 13 of 4,423 seeds outside duty limits.
- **Symptom:** A connected radio lacked an active call for over 10 minutes.
- **Cause:** We traced six seeds. In each the reader had missed the push, and repair finds cells by their stamps, so the call came after 25 to 50 others.
  The reader had booted later (3003812, 3001378), or the radio before it in a chain did not relay yet (3003451, 3002604, 3003434), or had dropped its send on overhearing a third relay (3002456).
- **Fix:** On a single path, a relay sends each active call itself, twice unless it overhears it. It does so again after a neighbour boots or returns, at most once in a catch-up time. Shutdown notices and roster changes already had such rules.
- **Tried:** A repeat for each neighbour that a new relay first hears. In 48 small seeds the calls arrived sooner, but 1,719 deliveries were missing at the end instead of 1,262, and more in each of the 7 seeds that differed.
  With one send instead of two, a new radio missed it in 2 of 9 meshes. At first the repeats also took the last turns of stopping relays, so they now wait for new shutdown notices.
  We took that for the cause of 27 late gone reports after a joint stop in seed 4320452 with `--fire-day --season`, but those remain. With four other random streams it has 1 without the rule and 2 with it.
- **Result:** 46 fresh small seeds of chains, canyons and meshes without repeaters, before the wait for shutdown notices. Copies of a call that arrived later were missing 103, 60, 24 and 17 times at 30, 90, 180 and 300 s after the faults' end without the rule,
  and 64, 30, 0 and 0 times with it. Undelivered messages were 94 and 76. Seeds with a stuck copy were 13 and 15, and with slow or no convergence 10 and 14; the sample cannot tell that from chance.
- **Cost:** up to two more sends of each active call by each such relay, and two in each catch-up time while neighbours keep returning. Nothing without an active call.
  With 20 active calls, a message after a repeater's restart takes 50 to 123 s, instead of 11 to 32 s.
  In 61 fresh tiny seeds of the same shapes the final rule gained nothing that we could measure: 2 and 4 seeds had a stuck copy without and with it, and 6 and 6 slow or no convergence.
- **Still open:** Among many relays, under a duty cycle limit, or if both sends are lost, the call still waits for repair.
- **Tests:** tests/protocol/test_call_repeats.py.
