# A walk-in's acknowledged emergency was shown nowhere

- **Found by:** a model tester.
- **Symptom:** A radio that is not on the roster called at its boot, and lost power at `acknowledged`. No node ever listed it.
- **Cause:** No node shows an owner without its identity, which followed the call by seconds. Only messages waited for it.
- **Fix:** Every cell of a walk-in stays pending until its identity is acknowledged. While a call waits so, the identity gets the call's eager windows.
- **Cost:** A walk-in's first acknowledgement comes with that of its identity.
- **Test:** `test_cells_of_a_walk_in_are_acknowledged_only_with_its_identity`.

## The identity had another holder

Model testers then showed the same loss, for calls and for plain messages, when the walk-in had met one node and later wrote beside another.
The first fix waited for any node's acknowledgement of the identity.

Now one boot of one relay must have acknowledged both. After any other acknowledgement the walk-in sends its identity again.
Attaching the identity to each record would have put every call into fragments. The cost is one more exchange after each boot of the walk-in, and with each new relay.
Test: `test_walk_in_is_acknowledged_only_by_a_holder_of_its_identity`.

**Places had the same hole,** as a further model tester found: no running node listed a dead walk-in's acknowledged hazard. They now need a holder of the identity too.
So had the status, the display name, the position and the telemetry, each because the fix before had listed kinds. The rule now covers every write of a client, also one that the owner adopts,
and the echo of a row names its relay. Test: `test_every_cell_of_a_walk_in_needs_a_holder_of_its_identity`.
At first each echo of a row by another relay made the walk-in send its identity again, in two fragments. It now does so only if no holder has echoed it for a catch-up time,
or a holder has restarted: without that, a model tester's position stayed pending for 170 s instead of 10.
