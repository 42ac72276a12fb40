# An urgent message waited for a header that nobody sent

- **Found by:** a model tester.
- **Symptom:** a sender with a direct message to an unheard walk-in sent a MAYDAY and died. Readers held it for 260 s, and gave a gap notice.
- **Cause:** the direct message has no body without the walk-in's key, so it was never pushed, yet the MAYDAY linked to it.
- **Fix:** such headers travel with the next channel message, from any holder. Omitting the link would let the walk-in get the two out of order.
- **Our mistake:** an attached header did not bring the `LOSS` that travels with a boot's first message, so a reset notice came late (soak seed 136 with `--fire-day`).
  Test: `test_attached_header_that_starts_a_boot_brings_the_notice`.
- **Cost:** about 8 bytes for each header in each send of that message. A message carries at most 8.
- **Test:** `test_call_after_messages_to_an_unknown_walk_in_survives_its_sender`.

## Direct messages

- **Found by:** a model tester, on live nodes.
- **Symptom:** an acknowledged direct MAYDAY waited 280 s, and followed a needless gap notice.
- **Cause:** a boot's first message to each radio links to the last message of the boot before, and one to a renamed radio links to any message for an unknown name. Only channel messages carried the headers.
- **Fix:** every message carries the unsealed headers that its readers wait for: those behind any number of direct messages to others, back to the last message to a channel or to its own recipient.
- **Cost:** about 8 bytes for each such header, in one message to each recipient. Other frames are unchanged.
- **Tests:** `test_call_of_the_next_boot_waits_for_no_message_to_an_unknown_walk_in`, `test_unsealed_header_travels_past_direct_messages_to_others_and_only_once`.
