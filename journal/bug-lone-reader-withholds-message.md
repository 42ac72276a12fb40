# A reader that heard no node never showed a message on its own disk

**Found by** an independent tester (a model), the client record.

**Symptom.** Of two radios, the sender died after "Help" had overtaken two long texts. 2,000 s later the reader showed
neither "Help" nor a gap notice.

**Cause.** A gap notice needed a relay with matching digests, and there was none.

**Fix.** A reader that has heard no node for 15 minutes, and so reports the sender gone, needs no match.

**A bug of the first fix**, found by an independent tester (a model). A pause counted as silence, so a reader gave up
at once on waking. A review that comes far too late now restarts both that time and the gap timeout.

The first fix waited only 5 minutes. The same tester showed that a partition of 420 s then gave a gap notice for
messages that the running sender held.

**Cost.** A reader that is out of range for over 15 minutes gives up too. The missing messages then arrive late.

**Why a match cannot be required.** A reader that hears nothing has the same inputs whether it is out of range or all other
nodes are dead. It can show the message on its disk after a notice, show it without one, or withhold it for ever. Only the
first keeps "never silent loss". It has by then reported every other node gone, so no holder is in prospect.

**Test.** `test_reader_that_hears_no_node_needs_no_matching_relay` and the next in tests/protocol/test_gaps.py.
