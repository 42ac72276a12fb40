# A gap notice although the reader had missed nothing

- **Found by:** a model tester.
- **Symptom:** A reader failed to overhear a direct message between two others, and 128 more followed before the next channel message. It got a gap notice.
- **Cause:** The reader follows the links through the headers of others' messages. That header had left every ring, so nothing said who its recipient was.
- **Fix:** A message that follows 64 others without one to its own recipient lists the sender's last message to each recipient that may share a reader, less those among the last 64.
  The sender has them, because it retains each one. A reader that has passed all of its own in the list passes an evicted range without a notice.
- **Cost:** 1 byte, and about 3 for each entry, in those messages. All others are coded as before. A direct message has the list only if it has no link within its boot.
- **Tests:** `test_evicted_message_to_another_reader_gives_no_gap_notice` and the three after it in tests/protocol/test_message_order.py.

| Option | Why not |
|---|---|
| Request each missed header at once | Every radio would send a request for every direct message that it misses, and one that was off gains nothing |
| A Bloom filter of the recipients | A reader that got one message of the run, and missed a later one to another, would still get the notice |
| A link to the last message with the same recipient, in every message | It costs bits everywhere, and a channel message would overtake a retained direct one in silence |
| Use the list as links, and skip the headers | Across a restart, a reader would take the skipped tip for a fork |
| List numbers without their sessions | After a rollback that the sender cannot notice, the reader may have passed the same numbers of the lost disk |

**A mistake on the way,** which random histories with a ring of 4 found: a message that also links to a lost disk's had a list, and its readers passed that disk's missing messages in silence (`test_missing_message_of_a_lost_disk_gives_a_gap_notice`).

**Still open.** A header has a bounded size, so the list is omitted if it has over 16 entries (`test_evicted_messages_to_many_other_readers_give_no_gap_notice`).
So it is where the sender cannot know them all: before its first message to that recipient after a lost disk, or after 128 direct messages have expired without a receipt.
A reader on a channel that it was not provisioned with ignores the list, as it does a skip.

A model tester found the commoner case: 10 direct messages to another radio, one to the channel, and 125 more direct ones, while the reader is off. The channel message is too near its predecessors for a list, and they are evicted later
(`test_messages_to_another_reader_that_are_evicted_later_give_no_gap_notice`). The reader then holds the same records as if one of them had been for it and its holder were away. Only the sender knows, and only a list in each channel message
that follows a direct one would tell: 4 bytes in a large share of all messages. We did not try that.
