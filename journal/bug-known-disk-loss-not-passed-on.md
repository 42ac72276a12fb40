# Messages were reordered without a notice, although the forwarding node knew of the lost disk

**Found by** a developer, in fault searches with four or more disk faults (seeds from 6201000).

**Symptom.** A reader that is new or wiped shows a message of a wiped sender, and an earlier one up to 16 minutes later. No reset
notice precedes the first. The checker counts that as `late_after_disk_loss`, or as `loss_without_gap_notice` if the run ends first.

**Cause.** A message says that its sender has lost a disk only if the sender knew so when it wrote it. In 35 of 49 such
reorderings, the node that transmitted the overtaking message knew by then.

**Fix.** That node puts a flag before the message, or before each fragment. The receiver stores it as a due reset notice, and so
flags the message too. A message that provably precedes the loss gets no flag.

**Rejected.** Setting the message's own flag: holders would split different bytes, and their fragments would not combine.

**Result.** 28 of 675 runs have a reordering without a notice before it, against 46 of the first 396 of the same seeds. In most of
the rest, the reader hears the sender itself before that knows of its loss.

**Cost.** One byte for each flagged transmission, and a new type code. The flag is omitted if the item fits only without it, because a
fragment may fill a window. Frames of a run without a lost disk do not change.

**Tests.** `test_holder_reports_the_lost_disk_to_a_wiped_reader` and the next two, in tests/protocol/test_reset_notices.py.
