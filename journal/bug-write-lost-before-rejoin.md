# A write after a lost disk was replaced by an older one

**Found by** the fault search, and by a review of [an earlier fix](bug-restored-owner-revives-old-position.md), which
had widened it.

**Symptom.** A restored owner wrote a position and restarted before it rejoined. It then adopted the older position of
its lost disk, with a right or an unset wall clock.

**Cause.** The owner cannot tell a write that was on the restored disk, which the lost sessions follow, from one made
after the restore. Epochs and histories are the same in both cases.

**Fix.** A reader stores the last eight sessions from which it showed each position and telemetry, and names them when it
returns a lost write. `cells/write_order.py` then decides:

| The returned write | Wall clock | Result |
|---|---|---|
| Follows a session that published the stored one | Any | It is adopted |
| Is of another history, or follows a fork at or before the stored one's epoch | Unset, or favours the stored one | The stored one wins |
| Neither | Favours the returned one | It is adopted |
| Every other case | | Neither wins until the next write. The owner shows no value, and readers keep theirs. |

| Rejected | Why |
|---|---|
| Whether another node had acknowledged the write's session | A snapshot can be taken out of range, and a neighbour may know nothing of the lost sessions |
| The owner's own list of sessions, in each session entry | Up to 16 more bytes in every message and status |

**Cost.** About 3 bytes for each named session, only in a returned write. One record at each reader for each such cell.
An undecided cell does not converge until it is written again.

**A second cause**, for text cells (seed 1101880). A write with a wall clock dropped the list of its clockless ancestors,
so a restored ancestor took itself for the later write. The list now stays, at 4 bytes or more in that cell's writes.

**A third cause** (seed 930971). Clockless stamps counted from 1 on each disk, so a write could rank below those of a lost
epoch that its owner had already superseded. After a second wipe, nothing corrected that. They now start with the epoch. A
lost write that had a wall clock still ranks higher, until the owner hears of it.

**A fourth cause** (seed 3101064). A wiped owner had rejoined, and then set a status with its clock set back. After a restart, a
returning node brought the older status, and the stamps made the owner adopt it. But a session that the owner had heard of ended
before that write. The owner now stores which lost histories it knew in the boot of each write, and its epoch
(`cells/lost_histories.py`). Their lower epochs lose, whatever the clocks say. That is wrong only after two further restores, of
different backups, with a write between them that no reader showed.

**A fifth cause.** A clockless status and its restored predecessor were each stamped one above the same lost write, so the restored
one would win the tie. The raised stamp now adds the clockless one, which puts it up to a minute ahead of the lost write. Seed 4300811,
whose trace showed the tie, still fails: after two disk losses, its reader has the later status only with the stamp from before the raise.

**A sixth cause** (seed 6200571). A wiped owner without a clock stamped its status above a lost one. An older backup was then restored,
whose status did not find its session among the later one's ancestors, and so won. A write that is proven to follow another now takes that one's
clockless ancestors, as far as its list has room, at 2 bytes each.

**A seventh cause**, found by a search of 1,500 meshes of 3 to 5 nodes with mostly disk faults. A reader's list named the epoch 1 of an earlier, wiped disk.
A restored owner without a clock took that for a fork at its own first session, and put its old position above the later one. But a history's first
session precedes all its others, so their writes are now adopted. A false fork at a later epoch remains possible after two disk losses.

**An eighth cause**, found by reading that code. The list had the last eight sessions, and a full one was taken to descend from any write. So once a
radio without a clock had set its status in eight boots, one wipe and a restart before the rejoin lost the new status. The list now has the first
session and the last six, and a full one descends only from a write with the same first session. A list of eight from an earlier release keeps the old rule.

**A ninth cause**, from the same search. A twice wiped owner without a clock adopted an old status from a neighbour. It then gave that the precedence
of its own disk's write over a later one with a higher stamp. An adopted status now yields to any higher stamp, at 2 bytes, so the order of their
arrival no longer matters. If the lower stamp is the later write, it is the open case below.

**Impossible.** A status written after a wipe, with the clock set back, loses to the older one if the owner restarts before
it hears of the lost session. Disks and
frames equal those of "write, snapshot, wipe, write, restore" with the clock set back at the restore, in which that outcome is correct. So
distrusting a stamp that is ahead of the owner's clock would only exchange the two runs. A lost write whose clock was ahead has
the same effect (seed 7700354).
Showing neither would hide a correct status for good, since nothing writes it again.

**Open.** After two losses, a restored position can have a higher stamp than a later one that was written on a new mesh
clock or a lagging one (seed 4020034), so no reader returns the later one. Right wall clocks could decide that, but only with a wall-clock stamp in every
row. Hiding each value from before a change of history would also hide a wiped radio's only position.

Tried: a reader whose mesh clock has jumped since it showed a position withholds one of another history, unless its tick is later than the reader's
knowledge of that session. The expected failure then passes. But a reader that returned from a lagging clock kept an old position, 20 minutes later still,
where the owner had set a new one after a wipe. No row says whether its cell was written in this boot or republished, so the reader cannot tell the two
apart. It was not kept; `test_reader_on_a_lagging_clock_shows_a_position_from_after_a_wipe` has that case.

Likewise for a status that is set without a wall clock between two wipes, before the owner hears of an older one that had a clock
(seed 4012071). The stores keep the higher stamp, and only the lost disk could have raised the later one. "X with a clock, wipe, Y without, wipe"
gives the last disk the same two entries as "Y, wipe, X, wipe", in which X must win. Only Y's lost disk knew which it was, if it had heard of X's session.
Y could name that history, but each holder would then have to raise Y's stamp itself. That was not tried: the raised copy could outrank the owner's next write.

A wiped owner also orders two returned positions of different lost disks by their stamps, although each may be of another mesh
clock (seed 4012037 on another random stream, with three wipes).

**Tests.** tests/protocol/test_write_order.py. `test_status_survives_a_restart_before_the_rejoin_if_the_clock_went_back`,
`test_status_without_a_clock_survives_a_second_wipe` and `test_position_on_a_new_mesh_clock_survives_a_second_disk_loss` are expected failures.

**Closed by the new core.** All writes are stamped on one clock, and an owner raises a stamp that it made before it had that clock. `test_position_on_a_new_mesh_clock_survives_a_second_disk_loss` and
`test_status_survives_a_second_wipe` pass too. Runs that never had contact keep [no provable order](../docs/guarantees.md#order-across-a-lost-disk).
The test is `test_status_survives_a_restart_before_the_rejoin_if_the_clock_went_back` in tests/protocol/test_write_order.py.
