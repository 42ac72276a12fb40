# An acknowledged message of a walk-in radio could not be read

**Found by** an independent tester (a model), the client record.

**Symptom.** Six walk-ins each sent "Help" and died once it was `acknowledged`. Four or five never arrived.

**Cause.** The recipient needs the public key in the sender's `WalkIn` entry, which takes several fragments. The message
overtook it, and was acknowledged while no other node had the key.

**Fix.** A walk-in reports an acknowledgement only once another node also holds its identity.

**Cost.** The acknowledgement of a message that is sent just after a walk-in's boot waits for the identity. Its
delivery does not take longer.

**The pending message** (seed 1120005). If the walk-in died before any node had its identity, a recipient that held its
direct message showed nothing, and withheld that sender's later messages. Until its identity is acknowledged, a walk-in now
puts its public key into each direct message, at 32 bytes. The recipient shows it as from `address-N`.

If the identity was acknowledged and its holders are lost, the recipient gives a gap notice once the sender has been silent
for 15 minutes. It keeps the message, and delivers it, marked late, when the key arrives. The checker is unchanged, so it
would count that notice as avoidable.

**Tests.** tests/protocol/test_walk_in_messages.py; `test_direct_message_of_a_walk_in_is_readable_without_its_identity` and
the next in tests/protocol/test_gaps.py.
