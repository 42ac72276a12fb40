# A restored owner shows its own old value (undecidable in part)

**Found by** the audit, as `own_earlier_write_shown`.

**Symptom.** After a restore, an owner's own clients read the status of the snapshot until a neighbour returns the later
one. A reader that has lost the later write with its own disk shows the old one too.

**Cause.** A restored node has exactly the disk and the inputs of one that was switched off at the snapshot. That node
must show its stored cells: a confirmed write survives a crash, and a cell stays readable while its owner restarts.

**No fix is possible if the whole disk goes back.** Take two runs with a snapshot at time t, whose status is X.

| | Until the boot | After the boot | Promised |
|---|---|---|---|
| A | The owner and a reader are switched off at t | They hear only each other | Both show X: it was acknowledged, and copies converge |
| B | The owner writes Y, the reader shows it, and both are restored | The same | Neither shows X |

Disks, clocks and frames are equal after the boot, so any protocol answers alike, and breaks a promise in one run. cellmesh keeps the one
of A, which needs only a power loss. It gives such a value no age, and the [later one returns first](bug-lost-write-waits-behind-mail.md).

A wiped owner likewise shows the status that its neighbours return, although a later one is on a few other radios. One audit had that: the
later status had reached two radios at the wipe, and the rest 15 minutes later. The owner's inputs equal those of a run without that write.
`test_wiped_owner_does_not_go_back_to_the_status_that_its_readers_hold` is an expected failure.

**Tried.** After every boot, the owner withheld each stored cell until another node had acknowledged it, and called itself
`catching_up`. An owner that was restored out of range then showed nothing, and after the heal the later value. It was
undone for two reasons:

- It does not keep the promise. A neighbour that never held the later write acknowledges the old one just the same, and
  no wait is long enough for a holder that is away. Only never showing a stored value would do.
- It breaks the other two promises at every ordinary restart. A radio that boots out of range has no status or name until
  it rejoins, and no client can verify that a pending write survived. The audit's load test reported six
  `confirmed_write_lost`, and six other tests failed.

The checker excuses the case only where both disks have lost the write (`are_later_writes_lost`), and counts it as
`unordered_after_disk_loss`. The audit excuses nothing.

**Test.** `test_reader_that_lost_the_later_status_with_its_owner_does_not_go_back` in
tests/protocol/test_write_order.py and `test_restore_of_the_whole_directory_shows_no_earlier_status` in
tests/live/test_restored_cells.py are expected failures.

## A watermark of the own cells, tried and undone

Commits `dd1816b` and `a3da946` kept the newest own cells in a file outside the database, and a restored node listed older ones as unverified.
One audit of `crew` then had no `own_earlier_write_shown`. An independent tester (a model) of the fixes found two worse faults:

- If the later status had never left the radio, nothing ended that state. The radio's page showed "need help" indefinitely, while every reader had "all clear".
- After a share returned to its first machine, the outdated file there hid the newest status.

It also raised the median `set_status` from about 2 to 3.5 ms.

## Fixed for the restore of a database: a mirror of the own cells

The documented restore of one node replaces only `nodes/ADDRESS`, and so does the audit's. `nodes/ADDRESS.cell-mirror` has the
database's records of the own cells, and is written after each commit that changes them. At a boot, a cell takes the mirror's records if
their stamp is higher. The node then republishes that write with its original stamp, as after a restart.

| Case | Result |
|---|---|
| The later write never left the radio | The radio sends it, so its page and all readers agree |
| The file is outdated, as after a share returns to its first machine | Its stamps are lower, so it changes nothing |
| The database was created empty since, and its stamps started again | The file has another `database_id`, and is ignored |
| The file is damaged | Its checksum fails, and it is ignored with a warning |

| Rejected, not tried | Why |
|---|---|
| Write the file's value as a new write | An outdated file would replace the newest status at every reader |
| Withhold the restored values until the node has caught up | It is the first fault of the watermark, or else a guess at when no holder is left |
| Use the file after a wipe too | A wipe would no longer give an empty disk, to an operator or to a fault test |

The mirror has no session and no message, so the protocol still has to detect the restore. A scenario's `restore` deletes the file.

**Cost.** Two more syncs in each write of an own cell, as for the watermark.

**Tests.** tests/live/test_restored_cells.py, and for the page `test_restore_of_a_running_nodes_backup_keeps_the_later_status` in
tests/gateways/test_web_restored_status.py. The page's own rule for a restored status is still tested, with the file deleted.

**Three faults of the mirror,** found by an independent tester (a model) of the fixes. The tests are in the same files.

| Symptom after a restore | Cause | Fix |
|---|---|---|
| Periodic writes replaced a client's position, or stayed off after a release | Only the database said which cells are manual | The mirror says so too, for each cell whose write in it is not older. A failed write deletes the file. |
| A write that was pending in the backup read `superseded`, although it had been acknowledged | The mirror's write counted as this disk's | It counts as adopted, so that write is `unknown` |
| The page kept its logged own status instead of the mirror's later one | It took any status without a higher epoch for the backup's | `get_info` names the `recovered_cells`, and the page takes such a status |

**Open: a second restart,** found by an independent tester (a model) of the final code. `recovered_cells` covers only the boot that read the mirror. If the
node restarts again before a gateway has seen it, and is out of contact, the page keeps its older logged status. Storing the list would put it into
later backups, whose status the page would then wrongly prefer, so that was not tried. The expected failure is
`test_status_from_the_mirror_replaces_the_logged_one_after_another_restart`.

**The second restart is closed by the new core.** Versions have one order, so the page compares them. A directory that is replaced whole, and a wiped owner whose last write never left it, are [undecidable](../docs/guarantees.md#undecidable-cases).
The test is `test_status_from_the_mirror_replaces_the_logged_one_after_another_restart` in tests/gateways/test_web_restored_status.py.
