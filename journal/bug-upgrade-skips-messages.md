# The upgrade from `dd29bf4` skipped or reordered messages without a notice

**Found by** independent testers (models), operations and backup.

**Symptom.** A reader more than a ring behind got 13 to 140 and no gap notice. A reader that held messages 1 and 3
got 3 and then 2. A direct message that had left the sender's ring was lost in silence.

**Cause.** Format 1 finds a gap from the numbers. The migration linked a message only to the bodies on the same disk.

**Fix.** An absent number gets a link whose recipient is the sender, for which every reader waits. The sender also
puts such links into its first new message to each recipient. The absent message may be addressed to someone else, so
a copy with more exact links supersedes the others (`Message.order`), which ends a needless wait.

**Rejected.** A link to `number - 1` with the message's own recipient: a relay's copy then gives a gap notice for each
direct message to a third radio.

**Two bugs of the first fix**, found by an independent tester (a model). A reader awaited the sender for 15 minutes
for numbers that it had evicted; a link without a recipient now gives no such prospect. Blocked messages were sorted by
epoch and number, and all migrated sessions have epoch 0, so a gap notice could skip a whole held ring; they are now
sorted by their links, and each migrated message names its recipient's last one of an earlier session.

**Cost.** After the upgrade, copies with inexact links are sent once more. At most the six newest sessions with absent
numbers are named, and [the oldest notice](bug-gap-hides-session.md) stands for the rest. Links that `5bce3e4` has already made stay as they are. The record format is now 3.

**Tests.** tests/protocol/test_migration.py: `test_reader_behind_the_migrated_ring_gets_a_gap_notice` and the five
after it.
