# One hash collision acknowledged a message that no other node held

**Found by** an independent tester (a model), the client record. It chose two long texts with a common beginning and one 20-bit hash.

**Symptom.** The second text was `acknowledged`, but only on its sender's disk. No later message of that sender arrived in 30 minutes.

**Cause.** A node takes a fragment for a known entry if the hash and that part's bytes are equal. The texts shared most parts. So the echo of the
first acknowledged the second, and no receiver ever collected the shared parts for the second.

**Fix.** An entry is scrambled before it is split, so that each part depends on all of its bytes. A confusion now also needs an equal part by
chance: 2^-8 for a last part of one byte, and 2^-64 for a full one.

**Rejected.** A 32-bit hash would take 2 of a fragment's 29 bytes.

**Cost.** None in airtime. The wire format changes.

**Test.** `test_entries_with_one_hash_and_a_common_text_are_not_confused` in tests/protocol/test_fragments.py.
