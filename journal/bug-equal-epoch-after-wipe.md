# A wiped owner kept the epoch of its lost session

**Found by** an independent tester (a model), cells.

**Symptom.** For about half of the owners that were wiped in their first session, readers went from epoch 1, sequence 3
to epoch 1, sequence 1, and stayed there.

**Cause.** Equal epochs are ordered by the random session id. If the new id was the higher, every store dropped the old
session, and the owner never heard of it.

**Fix.** A node that sees two sessions of one epoch stores the superseded one as a `LostSession` entry, which is spread
and repaired like any other. The owner then raises its epoch.

**Rejected.** Keeping the first session of an epoch: if the owner dies first, the stores never agree.

**Cost.** One entry of 7 to 10 bytes for each such owner. Until the owner hears it, readers keep the old value, as they do
while the new epoch is the lower.

**Test.** tests/protocol/test_equal_epochs.py.
