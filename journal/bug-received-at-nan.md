# `--after-received-at nan` disabled both checks of a cursor

- **Found by:** independent tester (a model), clients.
- **Symptom:** After a wipe, `inbox --after 1 --after-received-at nan` exited with 0 and skipped an entry.
- **Cause:** The command left the decision to the node, and JSON encoded the value as `null`.
- **Fix:** `NodeClient` refuses a value that is not finite, as it does for coordinates.
- **Test:** `test_received_at_that_is_not_finite_does_not_bypass_the_cursor_checks` in `tests/live/test_write_outcomes.py`.
