# Readers gave up messages whose repair or upload was under way

**Found by** the fault search (seeds 1101068 and 940069), and an independent tester (a model), the client record.

**Symptom.** A gap notice for messages that a connected node held. They followed, marked late.

| Cause | Fix |
|---|---|
| The wait ended after 15 minutes while the reader was still receiving other senders' backlogs | Any message to it from before the wait renews it |
| The same, while the sender uploaded 110 long messages to another radio first | So does each such message of that sender, once |
| A request lapsed when any message of its scope arrived, although the difference remained | A node keeps a relay's digest until it can solve it. Until then, for at most about 200 s in a small mesh, it retries and keeps waiting. |
| A request for a long message expired before its last fragments, and the next began with the first again | A relay sends the least sent fragments first |
| A reader that had ever lost a disk assumed that it had confirmed any missing direct message, and waited 70 s | A link to a direct message has a bit for its receipt |
| Likewise, a sender that had ever lost a disk was no prospect after any later restart (found by reading) | It is one while its history is that of the blocked message |
| A repeater had no room for a requested message for 320 s, while relays that lacked it matched the reader | After a repeated request, its next digest is of that scope |

**Cost.** One bit for each such link. Convergence did not change measurably: 67 hard `tiny` seeds took 197 s on average
before the third and fourth row, and 205 s after.

**Tests.** In tests/protocol/test_gaps.py, those on renewing the wait, `test_known_difference_outlives_the_arrival_of_another_message`
and `test_wiped_reader_stops_waiting_for_a_message_that_it_had_confirmed`;
`test_requests_that_expire_early_do_not_starve_the_last_fragments` and
`test_relay_advertises_next_the_mail_that_a_reader_has_requested_twice` in tests/protocol/test_repair_starvation.py.
