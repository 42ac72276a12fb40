# A restore within a session reordered messages without any notice

**Found by** a developer, with random sends, restores, gaps and deliveries between two nodes without a channel.

**Symptom.** A sender is restored from a backup that was made during a session. The reader shows its next message, and later one
from the lost part of that session. There is no reset notice, and in one case no late mark.

**Cause.** The new session follows the old one, so only links can reveal the restore, and the reader ignored three proofs.

| Proof | Why it was missed |
|---|---|
| It holds a blocked message of an earlier session, to which no link leads | It compared a message only with the last delivered one |
| The newest link names a message before one that it has shown | Any link into a gap counted as following the last delivery |
| An earlier message arrives that no link named | A gap at the start of its own session counted as hiding the link |

**Fix.** Each gives a reset notice. Of 20,000 random histories, 13 had a reordering without a notice and 2 without a mark before the
first two rules; of 20,000 similar ones after them, 5 and 0. With all three,
12,000 histories without a lost disk of the sender had no reset notice.

A fourth case came from a fault search with dense disk faults, as `message_reordered`. A restored sender that learns of its loss starts a new history.
A reader took that for a wipe, and the session before it for one that precedes the loss and needs no notice. A history that starts
above epoch 1 now proves no such order (`test_new_history_of_a_restored_sender_does_not_put_its_last_session_before_the_loss`).

**Limit.** After a gap at the start of a later session, the missing link may be within the gap. The earlier message is then marked
late, with no reset notice, because that could be a false one.

**Tests.** `test_blocked_message_without_a_link_to_it_reveals_a_restore` and the next two, in tests/protocol/test_reset_notices.py.
