# A crew that returned to a dense mesh kept its messages

**Found by** a model tester, with six crews that were each cut off for 600 s. Acknowledged messages reached no repeater for 12 to 16 minutes after the return, and one never. It was a regression of
[counted summaries](repair-in-dense-meshes.md); 0.6.0 took up to 571 s.

**Cause.** A crew mate's echo acknowledges a message. Only the holders' filters then showed the repeaters that they lacked it, and a radio that holds more than a summary counts now seldom sends one.

**Fix.** A radio notes the messages that only radios are known to hold. After an absence it offers its own at once, and any other when two summaries match only without it.
The slowest messages of five seeds take 388 to 603 s, about as in 0.6.0. The cost is one window for each such message.

**Wrong guesses.** That any matching summary proves that a repeater has the message: a crew mate's matches too. That the catch-up time is long enough for the offer: the crew relays for longer.

**Tests.** `test_returned_radio_offers_what_only_a_radio_has_acknowledged`, `test_overheard_message_is_offered_only_if_the_summaries_lack_it`.
