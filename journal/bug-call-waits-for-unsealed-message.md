# An urgent message waited for a header that nobody sent

- **Found by:** a model tester.
- **Symptom:** a sender with a direct message to an unheard walk-in sent a MAYDAY and died. Readers held it for 260 s, and gave a gap notice.
- **Cause:** the direct message has no body without the walk-in's key, so it was never pushed, yet the MAYDAY linked to it.
- **Fix:** such headers travel with the next channel message, from any holder. Omitting the link would let the walk-in get the two out of order.
- **Our mistake:** an attached header did not bring the `LOSS` that travels with a boot's first message, so a reset notice came late (soak seed 136 with `--fire-day`).
  Test: `test_attached_header_that_starts_a_boot_brings_the_notice`.
- **Cost:** about 8 bytes for each header in each send of that message. Only the last 8 direct messages are searched.
- **Test:** `test_call_after_messages_to_an_unknown_walk_in_survives_its_sender`.
