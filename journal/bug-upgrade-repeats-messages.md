# After the upgrade from `dd29bf4`, old messages came again, with a false reset notice

**Found by** independent testers (models), operations and backup.

**Symptom.** A node that had been off brought messages that all others had evicted. Readers showed them a second time,
and their sender took them as proof of a lost disk.

**Cause.** The ring of format 1 spans sessions and recipients, and the present one does not, so the store accepts them.

**Fix.** The migration stores, for each session, the last number that had left the ring. A reader drops such a message
if its cursor is past it, and a sender draws no conclusion from it. For a directory that `5bce3e4` has migrated, the
numbers are derived from the cursors and the held messages.

**Rejected.** Dropping every migrated message within the cursor: that loses those which had a gap notice, or which
`5bce3e4` skipped.

**Still open.** A sender that drew that conclusion while it ran `5bce3e4` has stored it, and has started a new history.
Its readers still get false reset notices, and its older messages may be marked late. None is lost. No later release can
undo that. Under `5bce3e4`, one sender heard only an evicted message; a second, restored from the same disk, first heard its
lost session. With the same random ids, all 263 records of the two were equal byte for byte. Hiding the notice for the first
would hide it for the second, and reorder its messages in silence.
`test_disk_loss_that_format_2_inferred_from_an_evicted_message_gives_no_reset` is an expected failure. In 9 random live
upgrades straight from `dd29bf4` there was no such notice.

**Test.** `test_evicted_message_is_no_duplicate_and_no_sign_of_a_lost_disk` in tests/protocol/test_migration.py.

**Closed by the new core.** The [converter](conversion.md) does not take that inference as a lost disk, unless the node sent a message under an earlier release after it.
The test is `test_disk_loss_that_format_2_inferred_from_an_evicted_message_gives_no_reset` in tests/storage/test_converted_mail.py.
