# A returning reader never got a sender's messages again

**Found by** a tester: a reader in a chain of four nodes was off while a radio sent 120 channel messages.

**Symptom.** The reader stopped at 31 of them, and got no later message of that sender and no gap notice.
It happened in 3 of 84 seeds, and in 1 of 20 with 240 messages and a restart of the sender.

**Cause.** Any difference is a sum of 25 candidates with probability 2^-7. The sender offered that false solution
instead of narrowing the scope. Neither digest changed, so
every later digest had the same solution. The stall after a restart is the same one: the sender's solution had 230 entries,
of which the reader held 205, and the reader lacked only 31.

**Fix.** A digest sums multiply-shift hashes of the fingerprints, keyed by the frame's time and sender. It needs no
further bit. A relay now recognizes a repeated request by its solution, because the values differ.

| Option | Result |
|---|---|
| Multiply-shift | Chosen. Of 20,000 digests that followed a false solution, 0.9% had one again; 2^-7 is 0.8%. |
| XOR the salt into each fingerprint, or rotate it | Not built: a linear map preserves false solutions. |
| BLAKE2 of salt and fingerprint | Not built: every receiver would hash each entry of the scope for each digest. |
| Salt only the requests | Not built: a node that falsely solves a relay's digest never sends a request. |

**Result.** No stall in seeds 1 to 84 and 719 of the first case, nor in seeds 1 to 20 of the second.

**Cost.** Comparing a digest takes a pass over its scope instead of a lookup. Seeds 1 to 3 of `crew` with `--duration 600`
took 14.1, 13.3 and 14.3 s of CPU instead of 14.2, 12.9 and 13.5 s, on a loaded machine, with equal message delays.

**Tests.** tests/field_faults/test_returning_reader.py.

**Replaced by the new core.** Repair no longer solves a digest: only an exact record changes a store.
The test is `test_reader_gets_120_missed_messages_and_the_next_one` in tests/field_faults/test_returning_reader.py.
