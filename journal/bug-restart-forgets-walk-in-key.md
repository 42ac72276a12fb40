# A restarted reader forgot the key that a walk-in's message had brought

**Found by** a developer (a model), reading the code.

**Symptom.** A reader without a walk-in's identity read its first direct message, and restarted. The next one was withheld until 15 minutes
after the walk-in was last heard, and then reported as a gap, unless the identity arrived first.

**Cause.** At a boot, only undelivered messages supplied their keys.

**Fix.** Every held message to the reader does.

**Test.** `test_key_of_a_delivered_message_survives_a_restart_of_the_reader` in tests/protocol/test_walk_in_messages.py.
