# A disk loss at the upgrade from `dd29bf4` gave no reset notice

**Found by** an independent tester (a model), backup.

**Symptom.** A radio was reflashed for the upgrade. Its next message followed its old ones with no notice.

**Cause.** The migration left `SenderState.last_session` empty, and any session counts as the successor of none.

**Fix.** It is the last session with a cursor, in the history that all migrated sessions share. A migrated cursor also
counts messages to others, so only the history is compared with it, not the links.

**Test.** `test_sender_wiped_at_the_upgrade_gives_a_reset_notice` in tests/protocol/test_migration.py.
