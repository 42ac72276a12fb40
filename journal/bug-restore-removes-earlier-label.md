# A restore removes `[earlier]` from texts that were read (open)

**Found by:** an independent tester (a model), of the fixes.

**Symptom:** After a restore that loses the last read inbox entry, the next Meshtastic client gets
every older text without `[earlier]` (2 of 2). Nothing is lost. 7be78c5 also repeats them.

**Cause:** The gateway stores only the last read entry. `ReadState.verify_cursor` returns 0 if the
inbox lacks it.

**Options:** Trusting the cursor alone labelled unread texts of another backup, which is worse.
Storing the `received_at` of every read entry would be exact. That changes the state file, and has not
been tried.

**Test:** `test_restore_that_loses_the_last_read_entry_keeps_the_other_labels` in
tests/gateways/test_meshtastic_backlog.py is an expected failure.
