# A damaged inbox cursor repeated messages

**Found by:** an independent tester (a model), backups.

**Symptom:** After one changed bit in a row id, a subscriber got the cursors 1, 66, 66, 67, 66, 67,
68.

**Cause:** A row's checksum omits its cursor, and nothing checked that the cursors are consecutive.

**Fix:** The boot checks that they count from 1 without a gap, in every format. The sum of the
checksums also reveals a missing row.

**Test:** `tests/storage/test_damaged_copies.py`, `test_changed_cursor_or_missing_row_is_set_aside`.
