# A cursor from before an upgrade skipped messages on a replaced disk

- **Found by:** a model tester.
- **Symptom:** `read_inbox` with the cursor 3 of an upgraded entry omitted the first three messages of the node's next disk.
- **Cause:** the API took any value below 2^40 as an ordinal of the present disk. Only the commands checked who had issued it.
- **Fix:** the API accepts such a value only if this disk, and no replaced one, issued it, or with the entry's `received_at`.
- **Cost:** a program that passed an `ordinal` as `after_cursor` is refused, and has to pass the `cursor`.
- **Tests:** `test_replaced_disk_refuses_exactly_the_lost_cursors`, `test_cursors_that_the_earlier_release_refused_stay_refused`.
