# A receipt that arrived after expiry was ignored

**Found by** two independent testers (models), mail and the client record.

**Symptom.** A delivered message stayed `acknowledged` and expired, so the user was told to send it again.

**Cause.** `Outbox.confirm_delivery` and `get_state` looked only in the ring, which an expired message has left.

**Fix.** A newly stored receipt for an own message outside the ring is reported, and `get_state` consults the stored
receipts, which covers a crash between the two syncs of a live node.

**Test.** `test_receipt_of_an_expired_message_is_reported_once` in tests/protocol/test_mail.py.
