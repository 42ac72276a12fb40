# Receipts were not sent after a gap notice or a restart

**Found by** independent testers (models), mail and the client record.

**Symptom.** Messages that were in the inbox stayed `acknowledged` at their sender.

**Cause.** `Inbox.skip_gap` queued receipts that only the next new entry published. A restart forgot which receipts no
relay had, and repair finds only the last eight.

**Fix.** `ReplicatedState.skip_gap` publishes them. Each has a `pending-receipts/` record, in the sync of the delivery,
until a relay holds it.

**Tests.** `test_unacknowledged_receipt_survives_a_restart` and the next in tests/protocol/test_receipts.py.
