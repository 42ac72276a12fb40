# A truck behind a ridge lacked a message for 22 minutes

**Found by** the checker, as `message_stalled` on `hills`, seed 1. Seed 13 and two new valleys had one each too.

**Symptom.** `truck-097` received two repeaters in every lap, and never got a message to `#logistics`.

**Causes,** from its decrypted frames:

1. Fifteen repeaters sent the message, and neither of its two. Each took the turns that it overheard to have reached its readers.
2. A summary showed the truck the difference. Before its request, a summary of the newest records differed too, and the truck kept only that range.
3. Its repeaters sent no further summary of the whole topic in 17 minutes, because they counted the ones that they overheard.

**Fix.** For 1 and 3, a radio that receives few repeaters marks its reports, and those that capture the marker discount overheard sends and summaries for its topics.
For 2, a reader keeps the older part of a difference. [Measured links](measured-links.md) has the costs: a marker of 8 bits where a report has room, and about one more send of a message.

**Tests.** `tests/protocol/test_weak_readers.py`, `test_send_to_a_weak_reader_keeps_its_value_until_this_repeater_has_sent` and `test_difference_in_new_records_keeps_an_older_one`.
