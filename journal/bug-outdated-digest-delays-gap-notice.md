# An outdated digest delayed a gap notice by minutes

**Found by** running `test_message_behind_a_lost_one_arrives_after_its_sender_is_wiped` on other random streams: 1 of 8 failed.

**Symptom.** A message behind a lost one was withheld for over 120 s, although its sender was known to be wiped.

**Cause.** A reader remembers each digest that it could not solve for about 200 s, and renews its wait meanwhile. Only another
digest of the same relay and scope replaced it. The sender had relayed just before its wipe, and never relayed again. In seed
4052100, digests of a topic's parts also outlived the same relay's matching digest of the whole topic.

**Fix.** A match removes that relay's digests of the parts. A digest renews no wait once its relay has a new session; the
restart itself renews the wait once, and the requests are still repeated.

**Test.** `test_outdated_digest_does_not_renew_the_wait` in tests/protocol/test_gaps.py.
