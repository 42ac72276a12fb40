# A current or acknowledged write was reported `superseded`

- **Found by:** independent tester (a model), gateways.
- **Symptom:** A wiped radio's first position, and a status that was pending for two restarts, read
  `superseded` although readers showed them. So did any write that was acknowledged before the last
  boot.
- **Cause:** `CellStates` was in memory, followed one republication, and called everything else
  superseded.
- **Fix:** It stores each of a cell's last 256 writes with its versions and its acknowledgement. A
  record joins the next transaction, so an acknowledgement is on disk no later than the write that
  replaces it. A version without a record is `unknown`.
- **Cost:** Up to 1,024 small records in a live node's database, a second sync for a client's cell
  write, and a new state in the API. Simulated runs do not use this code.
- **Test:** `test_states_of_writes_survive_restarts` in `tests/live/test_write_outcomes.py`.
  `test_cell_states_are_bounded_and_never_guessed` in `tests/live/test_api_state.py`.
