# A known difference was not repaired for 20 minutes

**Found by** the fault search, as `stuck_copy` (seeds 3000766, 3001137 and 3300351, on intermediate commits).

**Symptom.** A reader showed no status of a connected owner for 980 to 1,350 s. Others held a walk-in's messages for
1,000 s, for lack of its identity.

| Cause | Fix |
|---|---|
| A lost request for cells was repeated only at the bucket's next digest, 200 to 500 s later | Up to three retries, with a doubling timeout |
| Requests for mail always went first, and a report has room for one | One for cells goes first after four such frames |
| In a relay's backlog, requested mail always went before a requested write | One write in ten rounds goes first |
| A former relay requested a channel that it no longer stored, for ever, and the answers kept a gap timer from running out (3400320) | Only a subscriber or a holder follows up an inventory |

The first and the last cause were traced in the frames; the other two are from reading the code behind those seeds.

**Tried without a measurable gain.** Advertising a bucket more often while it differs at a neighbour.

**Cost.** At most three more requests for each difference, and a fifth of the requests during a backlog.

**Tests.** tests/protocol/test_repair_starvation.py.
