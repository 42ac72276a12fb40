# A reader gave up messages that their running sender held, because of an old wipe

**Found by** the fault search (seed 4000587).

**Symptom.** A sender had been wiped 12 minutes and 35 boots earlier. Its readers gave gap notices while it was uploading
the missing messages.

**Cause.** After a lost disk, a link may name a message that the sender only knows of. A reader waited for the sender only
if it knew the linked session to be of the sender's present history.

**Fix.** A message of such a sender says whether the sender holds every message that it links to.

**Rejected.** Always waiting for the sender: a message behind one that is lost would wait for 15 minutes.

**Test.** `test_reader_waits_for_a_sender_that_holds_the_message_in_spite_of_an_old_wipe` in tests/protocol/test_gaps.py.
