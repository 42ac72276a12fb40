# A restart of the reader dropped a late message that it held

**Found by** reading the inbox (a model).

**Symptom.** A message arrived after its gap notice, and waited for a predecessor or for its sender's identity. If the
reader restarted then, it never showed the message.

**Cause.** A boot took every stored message within a cursor for delivered. No repair follows, since the store has it.

**Fix.** The sender's inbox record lists such messages until they are delivered.

**Test.** `test_late_message_that_waits_for_a_predecessor_survives_a_restart` in tests/protocol/test_gaps.py.
