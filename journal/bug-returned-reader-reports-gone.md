# A radio that had just returned reported running radios gone

**Found by** the checker on `churn`, as `gone_while_connected`: two runs of seed 3 had one each.

**Cause.** The reader was cut off for 6 minutes, and then had about 100 s until its oldest evidence expired. Sets renewed most owners within a minute. But a set dates
its owners to one step, and omits the tenth whose reports were lost. Those are the owners whose evidence at the reader is the oldest, and nothing told a relay that they were needed.

**Fix.** The reader asks before it reports. In a dense mesh, a radio that hears a turn after three laps without any, and holds evidence that is 7 minutes old, asks its peers at 0 dBm.
One answers with the ages of all owners, in one frame. There are at most 10 requests for a return, and a crew that returns together shares them.

**Wrong guesses.** Three requests at a fixed interval met a crew mate's report each time. Even ten at random intervals fail on 1 of 12 random streams among 12 nodes, where three near radios fill most first report slots.
Asking whenever any evidence is old was not built: every dead radio would make 600 readers ask.

**What it leaves.** A radio without a peer, such as a truck, still depends on the sets. So does a reader that is cut off with evidence that is already 510 s old:
the owners in `churn`'s two such reports had lost three frames in a row at every repeater, in the minutes of 25% loss.

**Tests.** `test_returned_reader_gets_the_evidence_that_the_relays_omit_from_a_peer`, and the one after it.
