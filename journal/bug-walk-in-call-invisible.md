# A walk-in's acknowledged emergency was shown nowhere

- **Found by:** a model tester.
- **Symptom:** A radio that is not on the roster called at its boot, and lost power at `acknowledged`. No node ever listed it.
- **Cause:** No node shows an owner without its identity, which followed the call by seconds. Only messages waited for it.
- **Fix:** Every cell of a walk-in stays pending until its identity is acknowledged. While a call waits so, the identity gets the call's eager windows.
- **Cost:** A walk-in's first acknowledgement comes with that of its identity.
- **Test:** `test_cells_of_a_walk_in_are_acknowledged_only_with_its_identity`.
