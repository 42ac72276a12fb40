# Wiped readers of a large mesh did not get their mail

**Found by** `test_wiped_readers_of_a_large_mesh_get_the_history`, an expected failure.

**Symptom.** On 4 of 12 random streams, one reader of 13 still lacked messages after 400 s.

**Cause.** In all four it sent no request. Its row filled its report. Its extra frames either announced its
session, or were withheld because of its neighbours' extra frames. Only a request that was sent and not answered moved to
a window.

**Fix.** A request for the reader's own mail also takes a window in those two states. The test passed on 18 of 18 streams.

**Wrong guess.** That the requests went unanswered.

**Also fixed.** Relays sent each other direct messages that had receipts, when one listed its fewer for the recipient.
Each renewed the gap timers of all readers (soak seed 15). Now a relay that heard the reader's
request itself offers none of those.

**Tests.** `test_wiped_reader_requests_its_mail_without_extra_frames`,
`test_relay_that_answers_a_reader_offers_other_relays_no_delivered_message`.
