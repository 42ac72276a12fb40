# `inbox --after` skips entries of a replaced inbox (partly open)

- **Found by:** independent tester (a model), clients.
- **Symptom:** Once a wiped inbox has grown past a script's cursor, `inbox --after` and `watch
  --after` skip the entries below it in silence.
- **Cause:** Cursors restart at 1, and the commands could not pass the API's `after_received_at`.
- **Fix:** Both take `--after-received-at`, and are then refused. A cursor alone still skips: the
  same number is a right request from a client of the new inbox.
- **Options:** Continuing the numbers after a wipe would break the rule that cursors count from 1,
  and would not cover a restore of the whole directory.
- **Test:** `test_commands_refuse_a_cursor_of_a_replaced_inbox` in
  `tests/live/test_write_outcomes.py`. `test_cursor_alone_skips_nothing_in_a_replaced_inbox` there
  is an expected failure.
