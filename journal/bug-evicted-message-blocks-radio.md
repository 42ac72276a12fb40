# A radio that held an evicted message could send none of its own

**Found by** an independent tester (a model), the client record.

**Symptom.** A radio returned with another node's old direct message. Its own next message stayed `pending` for 1,200 s.

**Cause.** The relays refuse a message that is a ring behind, so none acknowledged it, and it filled every window.

**Fix.** A relay answers such a message with the newest of its stream, which evicts the old one at its holder. A
restored sender takes that eviction as the acknowledgement of a message that its disk still has as pending.

**Test.** `test_holder_of_an_evicted_message_is_answered_with_the_newest` in tests/protocol/test_receipts.py.
