# A restore removed `[earlier]` from texts that were read

**Found by:** an independent tester (a model), of the fixes.

**Symptom:** After a restore that lost the last read inbox entry, the next Meshtastic client got
every older text without `[earlier]` (2 of 2). Nothing was lost.

**Cause:** The gateway stored only the last read entry. If the inbox lacked it, nothing showed which
of the other entries had been read.

**Fix:** The state file also has `entry_ids`: the `cursor` and `received_at` of every read entry. A
file of an earlier release gains them when the gateway starts with its node up, or else at the next read.

**Options:** Trusting the cursor alone labelled unread texts of another backup, which is worse. So would
labelling every entry that is older than the last read one.

**Cost:** About 26 bytes in the file for each read entry. Earlier releases ignore the field, so the
format stays at version 1.

**Tests:** `test_restore_that_loses_the_last_read_entry_keeps_the_other_labels`,
`test_only_read_texts_have_a_label_after_each_of_two_restores` and
`test_state_file_without_entry_ids_keeps_its_labels_across_a_restore` in
tests/gateways/test_meshtastic_backlog.py.
