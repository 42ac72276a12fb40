# A simulated client read a gone report before it was synced

**Found by** a run of the fault tests on other random streams: `test_gone_owner_stays_gone_across_the_readers_restart[crash]` failed
on 1 of 8.

**Symptom.** A reader answered `gone`, crashed, and then answered `catching_up`.

**Cause.** `Simulation.get_owner` read the node's memory during the 10 ms of a sync, and the test crashed the node at that instant.
A live node syncs within the call that handles an input, so none of its clients can read then. The history records the report after
the sync.

**Fix.** `get_owner` and `list_owners` first advance to the end of a running sync.

**Test.** `test_gone_report_that_a_client_has_read_survives_a_crash` in tests/protocol/test_cell_restarts.py polls every 5 ms.
