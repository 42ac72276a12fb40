# `inbox --after` skips entries of a replaced inbox (in part impossible)

**Fixed** by [cursors that no disk reuses](inbox-identity.md#cursors-that-no-disk-reuses), which replaced the side files below.

- **Found by:** independent tester (a model), clients.
- **Symptom:** Once a wiped inbox has grown past a script's cursor, `inbox --after` and `watch
  --after` skip the entries below it in silence.
- **Cause:** Cursors restart at 1, and the commands could not pass the API's `after_received_at`.
- **Fix:** Both take `--after-received-at`, with which the node decides exactly. The watermark beside
  the database keeps the highest cursor that a replaced inbox showed, and the commands refuse a
  cursor alone up to that one.
- **Restore of the whole data directory:** The watermark goes back too. So it holds the change time of
  an empty file, which is created anew at each of its writes, and which no copy can preserve. After a
  mismatch the node takes a new `inbox_id`, and the commands refuse a cursor alone above the restored
  inbox's size.
- **Restore of an earlier release's directory:** It has no marker. If its watermark, or without one its
  database, was born after its last modification, it is a copy by `cp -a`, `tar` or `rsync -a`, and the
  commands refuse the same cursors. So they do if the database was born after its newest inbox entry, which shows a
  copy by `cp -r`. `inbox_id` stays, since an upgrade must keep it.
- **Options:** Continuing the numbers after a wipe would break the rule that cursors count from 1.
  Refusing in the API would break the clients that rightly check `inbox_id` instead.
- **Cost:** After a wipe, a script that passes a cursor alone must read from 0 until the new inbox is
  longer than the replaced one. After a copy of the whole directory or a move to another disk,
  it needs `--after-received-at` for good: nothing records how far the lost inbox
  went. Each write of the watermark takes four syncs instead of two.
- **Test:** `test_commands_refuse_a_cursor_of_a_replaced_inbox`,
  `test_cursor_alone_skips_nothing_in_a_replaced_inbox` and
  `test_cursor_alone_skips_nothing_after_a_restore_of_the_data_directory` in
  `tests/live/test_write_outcomes.py`; `tests/live/test_copy_marker.py`.
- **Impossible:** The rollback of a filesystem or machine snapshot returns every byte and every file time,
  so the node reads exactly what it reads after a restart. The request is the same too. A program must
  therefore refuse a cursor alone after every restart, or accept it after a rollback.
  `test_cursor_alone_skips_nothing_after_a_rollback_that_copies_no_file` is an expected failure.
- **Not detected either:** a copy of an earlier release's directory that is on a filesystem without birth times, or
  has new modification times and an empty inbox. Refusing after every such upgrade would refuse every cursor for good.
