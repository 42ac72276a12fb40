# An acknowledged direct message stayed on two radios (open)

**Found by** the [audit](../docs/audit.md#result) of `crew`, seed 1, in one of three runs.

**Symptom.** A direct message was acknowledged at 856 s. Its sender was restored at 942 s and wiped at 1,162 s, and its
recipient was wiped at 949 s. At 2,539 s it had reached no inbox.

The sender and one other radio held it. No relay did, and no node had a receipt.

**Cause.** A radio offers such a message once a relay's digest or inventory shows that the relay lacks it. A relay does
not advertise an empty `UNDELIVERED_TOPIC` bucket (`Repair.add_digests`), so the holder has to ask
(`Repair.request_audit`). That request goes in an extra frame, which shares another radio's report slot. A relay that
agrees stays silent, so a lost audit looks like agreement: `Repair.add_requests` leaves it out of `unanswered_count`, it
never claims a window, and the interval to the next audit grows.

A simulation started from the 32 final disks repeats the stall. Of the holders' first ten audits, seven reached no
relay, and three reached one relaying radio each, from which no holder received an inventory. The eleventh, 400 s after
the start, reached a repeater, and the recipient had the message within 22 s. The live record has no frames, so the same
cause there is an inference. Why no relay kept a copy after the acknowledgement was not traced.

**Proposed fix, untested.** Let a relay answer a matching audit with its digest in `Repair._note_match`, and count
unanswered audits in `unanswered_count`, so that they move to a window like other requests. It costs one digest for each
audit, and changes what nodes send.

**Test.** `test_held_message_is_delivered_when_audits_collide_in_report_slots` in
[test_held_messages.py](../tests/protocol/test_held_messages.py), an expected failure, drops every audit in a report
slot and hides the recipient's digests from the holder. The same case without frame loss passes.
