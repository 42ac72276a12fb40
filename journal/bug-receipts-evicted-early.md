# Old receipts blocked later ones, or caused endless repair

**Found by** an independent tester (a model), mail.

**Symptom.** A receipt 128 numbers behind another recipient's was never acknowledged, and blocked all later receipts of
its radio. After a restart, messages whose receipts had been evicted were sent about 1,000 times in 20 minutes.

**Cause.** Messages are kept by session and recipient, but receipts only by session.

**Fix.** A receipt stays while its message is held. One that arrives behind the ring is stored in any case, up to 128 a
session, so that it is acknowledged and forwarded. No digest covers a receipt behind the ring: a wiped sender would
never match a relay.

**Rejected.** A recipient in each receipt: 10 more bits overflow a report slot. Letting a later receipt stand for the
old one: relays would stop forwarding an undelivered message.

**Tests.** The three on receipts behind the ring in tests/protocol/test_receipts.py.
