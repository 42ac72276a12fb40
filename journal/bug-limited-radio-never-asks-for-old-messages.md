# Under a duty cycle limit, a radio that had been off never asked for its old messages

- **Found by:** the frame traces of limited soak cases, while [the sweep](limited-sweep.md) was built.
- **Cause:** A radio's filter covered only the newest records of all topics, and a relay without spare airtime sends few summaries. So nothing revealed an older message.
- **Fix:** After an absence, or a restart of its relay, a node sends a filter for each of its topics, three times.
- **Cost:** About 600 bits for each of those windows.
- **Test:** `test_radio_that_was_off_asks_for_its_old_messages`.
