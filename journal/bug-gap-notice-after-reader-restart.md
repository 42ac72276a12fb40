# A restarted reader gave up a message that its running sender held

**Found by** the fault search (seed 4031590).

**Symptom.** 207 s after its boot, a reader gave a gap notice. The sender was running, several hops away.

**Cause.** A sender that was heard in the last 5 minutes extends the wait, but a boot forgets when it was heard.

**Fix.** Unless the sender is gone, it counts as heard at the reader's boot.

**Cost.** A message behind a lost one waits for up to 5 minutes longer after a boot.

**Test.** `test_restarted_reader_waits_for_a_sender_that_it_may_have_just_heard` in tests/protocol/test_gaps.py.
