# A message to a channel of walk-ins never arrived after its holders restarted

**Found by** an independent tester (a model), the client record.

**Symptom.** Two walk-ins exchanged a message out of range, were switched off, and returned. After 1,800 s, the channel's
third member had neither the message nor a notice.

**Cause.** A relay advertised an empty bucket only for the roster's channels, so no node compared this one.

**Fix.** Storing a walk-in's identity creates the buckets of its channels. In the tester's script, the message now arrives
45 s after the heal.

**Cost.** Each such channel takes a share of a relay's digests, as a roster channel does.

**Test.** `test_message_to_a_channel_of_walk_ins_arrives_after_its_holders_restart` in tests/protocol/test_walk_in_messages.py.
