# A wiped or restored reader omits direct messages that it had received

**Found by** an independent tester (a model).

**Symptom.** After a wipe or restore, a reader gets its channels' messages back, but often not its direct messages, and no gap notice
for them. Each had been in its inbox, and its sender has the receipt.

**Cause.** A channel message has no link to a direct message of the same session that has a receipt. The reader repairs its largest
channel first, and then drops the direct message, which would be out of order. If no relay holds it and no later message links to it,
the reader never hears of it.

**Rejected,** without a run.

| Change | Why |
|---|---|
| Keep every link | A channel message would name each recipient of a direct message since the previous one, at about 3 bytes each: 600 bytes after one message to each of 200 radios. At a wiped reader, it would wait a gap timeout for messages that no audit spreads. |
| Show the message, marked late | That reorders a sender's messages without a notice before the later one, which promise 3 forbids. |

Neither helps a message that no later one follows.

**Test.** `test_wiped_reader_gets_a_confirmed_message_or_its_gap_notice` in tests/protocol/test_session_order.py is an expected failure.

**Closed by the new core.** A receipt no longer removes a link, so a wiped reader waits for the message and gets it again.
The test is `test_wiped_reader_waits_for_a_direct_message_that_it_had_confirmed` in tests/protocol/test_message_order.py.
