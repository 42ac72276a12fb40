# Two open bugs of messages

Neither loses a message in silence. Each has an expected failure.

**A gap notice although nothing was missed** (a model tester). A reader fails to overhear a direct message between two others, and 128 more follow before the
next channel message. The header has then left every ring, so the reader cannot learn that it was not the recipient. Requesting each missed header at once would
cost every radio a request for every direct message that it misses. A channel message could carry a filter of the evicted recipients, which changes the record
and was not tried. Test: `test_evicted_message_to_another_reader_gives_no_gap_notice`.

**A message expires early after a wipe** (the fault search, seed 7230606). The new disk's clock lags, it fills its ring, restarts, and then recovers a message of the lost disk.
That ranks above the acknowledged ones, and evicts one each. A reader that lacks one gets a gap notice. The disk equals an old backup that is restored after a wipe,
whose messages must not be raised: they would evict a whole ring of later ones. A ring for each chain would decide both, but changes every proof of an eviction, and was
not tried. Test: `test_recovered_message_evicts_no_later_one_of_a_lagging_clock`.
