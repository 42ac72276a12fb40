# A walk-in's messages stayed on their readers' disks, unseen, for an hour

**Found by** a trace of the undelivered messages in `churn` (a model).

**Symptom.** At the end of the run, 74 of the 76 blocked inboxes lacked no earlier message, only the sender's identity.

**Causes.**

- An identity takes over 50 bytes and ranked behind unsent rows, of which a busy mesh has no end. In 300 s the blocked
  readers sent 59 requests and no relay sent either identity. One was at only 23 of the 40 repeaters.
- A channel message waited for its sender's name as for a missing message: until a relay matched every topic.

**Fix.** An identity ranks with the messages. From one state of `churn`, 63 blocked inboxes fell to 2 within 100 s, and
to 62 without the fix. A channel message waits for a name for ten rounds; clients get it from the manifest anyway.

**Wrong guess.** Wiped senders. No direct message without a receipt was missing at a running recipient.

**Tests.** `test_requested_identity_goes_before_unsent_rows` in tests/protocol/test_walk_in_messages.py and
`test_channel_message_of_a_walk_in_waits_only_briefly_for_its_name` in tests/protocol/test_gaps.py.
