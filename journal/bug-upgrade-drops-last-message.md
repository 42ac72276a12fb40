# The upgrade deleted a sender's last message to a recipient

- **Found by:** a model tester, on live processes of `f06650b` and `dd29bf4`.
- **Symptom:** a reader that was off during the upgrade got neither an acknowledged message nor a gap notice.
- **Cause:** the conversion cut each ring to 128 messages, and retained none.
- **Fix:** it retains the last to each recipient. For a disk that 0.4.0 or 0.5.0 has converted, the sender rebuilds those from
  its list of the last 1,000 sent messages: a body follows from the id and the text. The copy has the lowest stamp, so a surviving original
  supersedes it, and readers that had the message know its id.
- **Also:** the conversion dropped the key that a walk-in's message carried, which left the message unreadable. It now becomes an identity with a
  placeholder name, which the walk-in's own outranks.
- **Limits:** a direct message to a walk-in, and one that has left the list of sent messages, are not rebuilt.
- **Tests:** `test_last_message_to_a_recipient_is_retained_below_the_ring`, `test_sender_rebuilds_the_last_messages_that_an_earlier_conversion_dropped`,
  `test_key_that_a_walk_ins_message_carried_keeps_it_readable`.
