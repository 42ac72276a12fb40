# An acknowledged direct message stayed on two radios

**Found by** the [audit](../docs/testing.md#audit) of `crew`, seed 1, in one of three runs.

**Symptom.** A direct message was acknowledged at 856 s. Its sender was restored at 942 s and wiped at 1,162 s, and its
recipient was wiped at 949 s. At 2,539 s it had reached no inbox. The sender and one other radio held it. No relay did,
and no node had a receipt.

**Cause.** A radio offers such a message once a relay's digest or inventory shows that the relay lacks it. A relay does
not advertise an empty `UNDELIVERED_TOPIC` bucket, so the holder has to ask (`Repair.request_audit`). That request goes
in an extra frame, which shares another radio's report slot. A relay that agreed stayed silent, so a lost audit looked
like agreement: it never claimed a window, and the interval to the next audit grew. A second holder took the first one's
audit for its own, whether or not a relay had received it.

A simulation started from the 32 final disks repeated the stall: seven of the holders' first ten audits reached no
relay. The live record has no frames, so the same cause there is an inference. Why no relay kept a copy after the
acknowledgement was not traced.

**Fix.** A relay answers a matching audit with its digest. An unanswered audit is repeated, and moves to a window like
any other request. Only a relay's digest postpones an audit.

**Cost.** One digest in a turn for each audit.

**Test.** `test_held_message_is_delivered_when_audits_collide_in_report_slots` in
tests/protocol/test_held_messages.py, which was removed with the audits.
