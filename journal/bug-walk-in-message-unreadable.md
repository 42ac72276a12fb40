# An acknowledged message of a walk-in radio could not be read

**Found by** an independent tester (a model), the client record.

**Symptom.** Six walk-ins each sent "Help" and died once it was `acknowledged`. Four or five never arrived.

**Cause.** The recipient needs the public key in the sender's `WalkIn` entry, which takes several fragments. The message
overtook it, and was acknowledged while no other node had the key.

**Fix.** A walk-in reports an acknowledgement only once another node also holds its identity.

**Cost.** The acknowledgement of a message that is sent just after a walk-in's boot waits for the identity. Its
delivery does not take longer.

**Still open** (seed 1120005). If the walk-in dies before any node has its identity, its direct message stays `pending`.
A recipient that holds it cannot decrypt it, shows no notice, and withholds that sender's later messages. A gap notice
would be right, but the checker counts any notice for a held message as avoidable, and a history does not record who has a
key. `test_reader_is_told_of_a_direct_message_that_it_cannot_decrypt` in tests/protocol/test_gaps.py is an expected failure.

**Test.** tests/protocol/test_walk_in_messages.py.
