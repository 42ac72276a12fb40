# `inbox --after` skips entries of a replaced inbox (partly open)

- **Found by:** independent tester (a model), clients.
- **Symptom:** Once a wiped inbox has grown past a script's cursor, `inbox --after` and `watch
  --after` skip the entries below it in silence.
- **Cause:** Cursors restart at 1, and the commands could not pass the API's `after_received_at`.
- **Fix:** Both take `--after-received-at`, with which the node decides exactly. The watermark beside
  the database keeps the highest cursor that a replaced inbox showed, and the commands refuse a
  cursor alone up to that one.
- **Options:** Continuing the numbers after a wipe would break the rule that cursors count from 1.
  Refusing in the API would break the clients that rightly check `inbox_id` instead.
- **Cost:** A script that passes a cursor alone must read from 0 until the new inbox is longer than
  the replaced one.
- **Test:** `test_commands_refuse_a_cursor_of_a_replaced_inbox` and
  `test_cursor_alone_skips_nothing_in_a_replaced_inbox` in `tests/live/test_write_outcomes.py`.
- **Open:** A restore of the whole data directory also restores the watermark, so no file records the
  later cursors. `test_cursor_alone_skips_nothing_after_a_restore_of_the_data_directory` is an
  expected failure.
