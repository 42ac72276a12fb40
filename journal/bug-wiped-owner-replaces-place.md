# A wiped radio's new place replaced an old one

- **Found by:** a design review (a model).
- **Symptom:** A radio with an empty disk published a place before its old ones had come back. With k old places, it took the cell of one with a probability of k/16, and no node kept that.
- **Cause:** Readers replaced the old version before the owner heard it.
- **Fix:** A reader keeps the replaced version on its own disk. Once the owner's `LOSS` covers it, the reader publishes it as a cell of its own kind, which repair brings to the owner.
  The owner knows from which stamp on its disk has seen the cell, and moves an unseen place to a free cell, as `last_known`. A later edit or deletion from the lost disk follows it there.
- **Cost:** nothing on the air without a lost disk. Readers lack the old place until it has moved. The checker accepts such a store without a client's write.
- **Tests:** tests/protocol/test_displaced_places.py.

| Option | Why not |
|---|---|
| Hold a first place back until the owner has caught up | It delays a hazard by up to 11 minutes after each first boot, and misses a holder that is away |
| The first relay sends the replaced version back | One lost frame loses the place, and the queues hold one version of a cell |
| Publish each replaced place at once | A reader that missed a deletion would spread the deleted place, in meshes that never lost a disk |
| A flag on the first use of a cell | It changes every place on the air |

**Wrong guess:** that an owner may move whatever its disk has not seen. A model tester deleted a place and reused its cell out of range, wiped the radio and published the second place again: the deleted one returned.
The cell now also has the stamp of the version that replaced it, the earliest that any reader knows, and the owner moves only what its present disk has replaced.
That lets readers keep deleted places too, which the same tester needed: a new place that was deleted before it left erased the old one. So a lost disk now spreads up to 16 deleted places.

If the place was the lost disk's only record, no node wrote `LOSS`, and it stayed on the readers' disks unlisted. A reader now publishes it at once if another place has replaced it and the owner has booted, or returned, since its write.
That spreads one needless record when a reader has missed both a deletion and such a boot (`test_place_of_a_wiped_owner_does_not_replace_an_unseen_one` without a status).

In seed 2000922 the owner had itself heard the deletion, and still moved the place that a stale reader reported. It now moves nothing below a version that it has heard (`test_owner_moves_no_place_whose_successor_it_has_heard`).

**Still open.** Readers and the owner keep one replaced version for each cell.

| Case | Test |
|---|---|
| The place is lost if its holders see the new disk create, delete and again create a place in its cell before the owner has their report, if a restored disk reuses the cell twice, or if all 16 cells are in use | `test_unseen_places_outlast_the_deletion_of_a_new_one` |
| A deleted place returns if a reader that missed the deletion reports first (seeds 330092, 1002981 and 1004785 with `--fire-day`, the last two with `--season`). Another reader's report deletes it again, unless that one has since seen the new place deleted. A new reader shows it as current | `test_deleted_place_stays_deleted_after_the_deletion_of_a_new_one` |

| Option | Why not built |
|---|---|
| Two replaced versions for each cell | It moves the limit by one reuse, and doubles what each lost disk spreads |
| One record for each replaced place, by its id | Each lost disk would spread every place that its owner ever deleted, since no reader knows which versions are of the new disk |
| The owner waits for other readers' reports | A hazard is then missing for that long, and the reader that knows better may be away |

## A cell that is reused out of range

A wiped radio that created, deleted and again created a place before it met the mesh lost the old place of that cell: each reuse raised the stamp below which the owner moves nothing. A disk that has found the cell empty now keeps the range of its own earlier
versions there, and still moves a place from below it. In 3,000 random histories with dense wipes, restores and isolation, 114 lost a place before and 54 after. The same 6 revived one, and none got worse. A model tester then revived a place that the new disk had published under the same id and deleted, two reuses earlier. The cell now also keeps the ids of up to 32 earlier places, and then returns to the old rule.
It costs up to 180 bytes on the disk for each reused cell.
We also tried to treat a reuse as an edit, with the last 32 stamps and deleted ids. That lost a place in 53, and in `test_editing_a_restored_place_replaces_no_unseen_one`, so we kept the range.
Test: `test_unseen_place_outlasts_the_reuse_of_its_cell_in_isolation`.

## After a rollback

The same tester found a wrong answer that the fix had added. After a rollback that the owner cannot notice, editing or deleting the backup's place brought back one that the lost disk had created and deleted in that cell.
The owner took each successor above its place's first stamp for its own, but a rolled-back disk has versions on both sides of the lost ones. It now stores the stamps that it has sent, the first and the last 32, and looks the successor up.

That also made it safe to move a place that an edit or deletion of a *restored* or adopted place replaces, which had been lost. In 600 random histories, 239 of them with a restore, 3 lost a place before and 1 after, by the reuse above.
It costs up to 290 bytes on the disk for each place, in a new last field: our first version changed the type of an old one, and a model tester could not open its data. After more than 32 edits before the radio has caught up, the old rule applies.
Tests: `test_deleting_a_restored_place_revives_no_deleted_one`, `test_editing_a_restored_place_replaces_no_unseen_one`.
