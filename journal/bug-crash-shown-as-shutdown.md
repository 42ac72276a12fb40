# A radio that called for help and died was shown as cleanly shut down

- **Found by:** a model tester, on a live mesh.
- **Symptom:** A radio was stopped and started, sent an acknowledged MAYDAY, and lost power, all within 35 s. A reader with that message showed `has_shut_down` for good.
- **Cause:** Only a later cell, or evidence from 35 s later, cancelled a notice. A boot wrote its own cancellation after 30 s.
- **Fix:** A message in those 30 s writes the cancellation at once, and carries it as an attachment. For an owner that has lost its notice with its disk, a reader also takes a message that was made over 5 s after the notice as proof of a boot.
- **Wrong guesses:** A later message stamp proves nothing, because a stopping node raises those of its pending messages. The age alone missed the tester's call, 5 s after the stop, and a cancellation that did not travel with the call never left.
- **Cost:** one cell of a few bytes with the first message of such a boot.
- **Tests:** `test_first_message_of_a_boot_brings_the_cancellation`, `test_message_of_the_next_boot_cancels_the_notice`.
