# A message overtook one that its sender had recovered

- **Found by:** the fault search (seed 63044 with `--fire-day`).
- **Symptom:** After two lost disks, a new message arrived before those of the earlier disk, which its sender held. They followed, marked.
- **Cause:** The next message linked only to the highest recovered one.
- **Fix:** It also links to each other recovered message that nothing in the ring follows, up to the seven links that the format has. The ring has them, so the sender stores nothing new.
- **Cost:** about 6 bytes for each further lost disk, in one message for each recipient. Its readers wait for a gap notice if that disk's messages have holes.
- **Test:** `test_message_waits_for_what_its_sender_has_recovered_of_two_lost_disks`.
