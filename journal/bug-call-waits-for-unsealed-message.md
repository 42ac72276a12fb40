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

## Open: more than 8 in a row

The ninth header does not travel. If the sender dies after the acknowledgement, its readers show the call after about 270 s, behind a needless gap notice (the same test, with 9).
We tried to push the excess headers like pending messages, with one repeater and a reader that returns after the sender's death. The call follows 2 minutes after the last of 30 unsealed messages, or of 100:

| Headers beyond 8 | Acknowledged, 30 | Shown, 30 | Shown, 100 | Acknowledged at a duty cycle of 0.01, 100 |
|---|---|---|---|---|
| Not sent, as now | 9 s | 268 s | 268 s | 11 s |
| Pushed before the messages | 9 s | 35 s | 267 s | 491 s |
| Pushed while no message is pending | 9 s | 35 s | 267 s | 11 s |

The last helps, but a header took a window of about 4 s, and each boot would send all again. For a walk-in that never appears, that is up to 120 frames a boot, and a limited radio's whole airtime. We left it out.

A model tester then showed it without a restart: 10 such messages, and at once a call to the channel. We tried two more rules on that, with one message every 3 s and a running reader. Each cell has the seconds until the acknowledgement,
until the reader shows the call if the sender then dies, and until it does if the sender lives:

| Rule | 10 messages | 16 | 30 | 30, at a duty cycle of 0.01 |
|---|---|---|---|---|
| Attach 8, as now | 8 / 284 / 34 | 5 / 285 / 32 | 15 / 293 / 83 | 6 / 913 / 68 |
| Attach 32 | 8 / 8 / 8 | 52 / 52 / 52 | 95 / 95 / 95 | 368 / 370 / 370 |
| Push every eighth header, with the 8 before it attached | 8 / 284 / 34 | 13 / 22 / 22 | 10 / 283 / 32 | 142 / 313 / 176 |

With more attachments the call becomes a fragmented record. It then takes a minute to leave its sender, whose death in that time loses it instead of delaying it. A limit of 10 or 12 would fit only that script's short text.
Under a duty cycle limit the pushed headers stayed unacknowledged for 25 minutes. A fix needs a header that stands for a whole run, which is a new field of the wire format.

Even 8 headers delay the acknowledgement of a direct call just after a boot at a duty cycle of 0.01, from 26 to 81 s, as they do a channel's.
