# An overtaken migrated message had no late mark

**Found by** an independent tester (a model), as a lead.

**Symptom.** `5bce3e4` delivered a migrated message ahead of one from the sender's previous session. After the next
upgrade the earlier one arrived without `is_late`, and read as the newest.

**Cause.** A reader compared epochs, and all migrated sessions have epoch 0.

**Fix.** A message of another migrated session is in order only if it links to the last delivered one's session.

**Wrong guess.** That rule alone marks ordinary messages late: a cursor of format 1 also counts the messages to others,
whose session no link names. It applies from the first delivery after the migration, and not to truncated links.

**Test.** `test_earlier_migrated_session_is_late_after_a_message_that_lacked_its_link` and the next in
tests/protocol/test_migration.py.
