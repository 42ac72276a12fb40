# A wiped reader confirmed a message that no inbox ever had

**Found by** an independent review of the code (a model), and confirmed with a run.

**Symptom.** Direct message 1 got a gap notice, 2 was delivered, and the reader was wiped. Channel message 3 then moved
its cursor past 1, and when 1 arrived it was dropped and reported `delivered`.

**Cause.** The sender omitted the link to 2, which was the only path to 1. The reader took its cursor as proof.

**Fix.** The link stays while any message to that recipient lacks a receipt, and a reader sends a receipt only for
what enters its inbox. It also stores the ranges of its gap notices, so that a later gap does not readmit a message
that an earlier disk had confirmed (soak seed 800403).

**Cost.** Now and then one more link, of 2 to 3 bytes.

**Tests.** The first two of tests/protocol/test_receipts.py.
