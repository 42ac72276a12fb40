# `set` and `send` exited with the wrong status

- **Found by:** independent tester (a model), gateways.
- **Symptom:** `set --wait` exited 0 for a value that no other node held. `send` to a frozen node
  exited 2, and the message went out when the node woke, so a retry sent it twice.
- **Cause:** `set` failed only for `pending`. A request to a frozen node waits in its socket.
- **Fix:** `set --wait` succeeds only for `acknowledged`. Both commands first require an answer from
  the node. A failure after that exits 1 and says what to check, so 2 means that nothing changed.
- **Options:** A deadline in the request leaves the same doubt during the node's sync, and a node of
  an earlier release refuses the field.
- **Test:** `test_set_wait_fails_for_a_replaced_value`,
  `test_command_that_finds_a_frozen_node_writes_nothing`,
  `test_send_whose_node_dies_during_the_wait_does_not_exit_as_refused` in
  `tests/live/test_write_outcomes.py`.
