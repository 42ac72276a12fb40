# A radio that left the range lost its receipts

**Found by** an independent tester (a model), the core.

**Symptom.** A reader got 20 messages and left for ten minutes. 7 to 17 were still `acknowledged` 50 minutes after its
return.

**Cause.** An isolated radio becomes a relay, and a relay stops repeating other owners' entries after five rounds. A
receipt's `owner` is the message's sender, so the radio dropped its own receipts.

**Fix.** A receipt is its recipient's own entry. It moves to a window after a lap without an acknowledgement, or if four
are waiting. All 60 receipts of the three seeds now arrive.

**Cost.** Receipts compete with messages for windows.

**Tests.** The first two of tests/protocol/test_uplink.py.
