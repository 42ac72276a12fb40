# A sender that learned of its lost disk after a send did not announce it with the next

- **Found by:** the fault search (seed 330183 with `--fire-day`).
- **Symptom:** A wiped radio sent a message, recovered a cell, and sent another. That one also overtook a message of the lost disk, and the reset notice came 38 s after it.
- **Cause:** `LOSS` and `FORK` travel only with a message that has no link within its session. The sender pushed `FORK` by itself, and crashed before a relay had it.
- **Fix:** When a sender writes `LOSS`, its next message for each reader has two equal links, as the first message after a recovered one has. A reader takes those as a notice within a session too.
- **Rejected:** attaching `FORK` to each message whose predecessor it covers. The relay of that seed had only `LOSS`, whose stamp is below both messages.
- **Cost:** a few bits in one message for each recipient. Those readers also wait for the header of the last send.
- **Test:** `test_next_message_after_a_sender_learns_of_its_loss_brings_the_notice`.
