# An earlier write replaced a later one after a lost disk

- **Found by:** the fault search (609777, 712270, 7201874), and model testers.
- **Symptom:** "all clear" replaced a later "need help" at the owner and at every reader. It took a lost disk, and a mesh clock that had paused or was ahead, or a wall clock that had stepped.
- **Cause:** A version had only its stamp, a time of the mesh clock. The owner guessed the rest, and raised the stamp of an earlier boot's write at its latest possible time, before it had heard any other version.
- **Fix:** Each text write has a *write time*: the wall clock, raised above that of the version it replaces. If it differs from the stamp by over 15 s, a receipt with the difference travels with the version.
  An owner keeps its value over a higher version with an earlier write time. A provisional text write gets its earliest possible stamp, and a higher one only when a version arrives without that write's receipt.
- **Options:** A fifth field in each cell changes every stored fingerprint, and so every version that clients hold. A stamp from the wall clock lets one wrong clock move the mesh clock.
  The plain wall time breaks a case that the stamps had right: a restored write from a clock that was an hour ahead would outrank its own successor. Hence the raise.
- **Cost:** about 9 bytes in each send of a text cell, only while its owner's wall clock and the mesh clock differ. Positions and telemetry keep the old rule: rows have no room.
- **Tests:** tests/protocol/test_write_times.py, and the two former expected failures in test_lost_disk_rules.py.

## Guesses at readers

A wiped reader showed the earlier value that a wiped owner had adopted, because the owner's rows vouched for it. The [first mark](#an-attempt-that-we-did-not-keep) cost too much. What works:

- **The reader knows whether its disk has shown a cell.** Such a disk holds the highest version that the node ever showed, so it may show a guess. So may one whose first contact precedes the guess.
  Only a disk that was empty or came from `cellmesh restore` since then withholds it. With the first test alone, a reader that had merely been off withheld too, and five tests failed.
  With the second alone, a jump of the mesh clock would make every earlier stamp look older than the disk.
- **The mark takes no bits.** The owner adds a small code to its text hash. A reader tries the codes only if it holds the owner's `LOSS`, which therefore travels with the texts that it covers.
  For such an owner a wrong set of texts matches once in 2^20 times for each possible code: 4 with a name and a status, and at most 136.
- **Two versions that nothing orders are unknown too.** If a text from before the loss replaces a shown one that a later boot had dated early, by under 15 s, or replaces it by 1 ms with three receipts, the reader forgets that it has shown the cell.
  At first any 15 s sufficed, and a model tester's corrected typo stayed withheld.
  The owner marks an undated value as a guess only if the version that it displaced came with three receipts of the same disk, so that its own may have been evicted.
  For that, a disk without a wall clock puts an 8-bit tag into the session ids of its receipts. Without the tag, four tests lost the later status of a wiped radio at the reader. That covers seed 9105127 and the old undated backup.

The cost is promise 5 for those cells: a new or wiped reader lists a once-wiped radio's adopted name, status and places as `last_known` until a client writes them, even if they are right. An active call is never withheld.
The checker counts these cases as converged, [and no others](bug-checker-excuses-withheld-values.md). Tests: test_guessed_cells.py, `test_no_node_shows_an_earlier_status_that_nothing_orders`, and the random histories of
test_core_search.py, in which a status may now go back only after a restore.

## A clear took the cell of a later call

In season seeds 1189 and 40009 a wiped radio called, restarted, and then adopted its lost disk's clear of an earlier call, whose clock had been ahead. The call stayed active only in `calls` and `last_known`.
Always keeping the call would let an old backup raise an ended one again. The clear's receipts decide it: a disk that ends another boot's call publishes an end receipt, and one that replaces a provisional write an overwrite receipt.
The owner keeps its call if either kind proves that the clear's disk never knew it. In 1,500 random histories with dense disk losses, the same 51 end with an ended call listed as active before and after, and 10 instead of 11 with an active call outside the cell.
A model tester then raised an ended call with it: the clear's disk had not ended the backup's call, but a third one had, which only the call log says. So the rule now covers only a call that no node has acknowledged,
on a disk that is not known to be restored. Tests: `test_call_keeps_its_cell_over_an_earlier_clear_of_a_leading_wall_clock`, `test_call_of_a_backup_yields_to_the_clear_of_an_unrelated_disk`.

An acknowledged call then lost its cell in seeds 2002446 and 334669. The owner now keeps that too, but first ignores the clear for 60 s, in which repair brings the call log. If the log ends the call, it adopts the clear.
The cost: after an unnoticed rollback, a call that a third disk has ended stays active until a client clears it, if the log takes longer than that. Test: `test_acknowledged_call_keeps_its_cell_over_an_earlier_clear`.

## A reader went back to a leading clock's write

In seeds 1002121 and 1001981 with `--fire-day --season`, a reader had shown a wiped radio's "need help", and then showed its lost disk's "all clear", whose mesh clock had been ahead. The reader withholds a version
that was written before the owner last named the held one, but it took the stamp for the time of the write. It now also withholds a version with an earlier write time, until a later row names it.
Test: `test_reader_shows_no_earlier_status_of_a_leading_mesh_clock_after_a_later_one`.

## A position on a lagging mesh clock

In seeds 1000900 and 1004101 with `--fire-day --season`, a wiped radio with a correct wall clock took the mesh clock of a repeater that had been off, wrote a position, and restarted. It then adopted its lost disk's earlier position.
A row has no room for a write time, but the owner needs only its own: it stores the wall time of a row cell whose stamp lags that by over 45 s, and keeps the cell over a version that is stamped before it.
On a wall clock that was ahead, that would revive a backup's position. So the rule applies only if the mesh clock now agrees with the wall clock, the write precedes this boot on both, and the disk is not known to be restored.
An unnoticed rollback to a time at which the mesh clock lagged can still bring an earlier position back until the next fix.
Tests: `test_position_on_a_paused_mesh_clock_outranks_an_earlier_one`, `test_restored_position_of_a_leading_wall_clock_yields_to_its_successor`.

## Two calls 14 s apart

In seed 3003324 with `--fire-day --season`, a radio called, was wiped, called again 14 s later on a lagging mesh clock, and after a restart adopted the first call. Both versions had receipts, which give their write times to a second,
but the comparison allowed the 15 s of a version without one. It now uses the bounds of each write time.
An earlier attempt at this was dropped, because a disk that adopts a version without a receipt knows its write time only to 15 s, so its successor could seem earlier than the backup's own copy. That disk now takes the upper bound.
It costs nothing on the air. Tests: `test_write_outranks_one_of_a_leading_mesh_clock_from_seconds_before`, and for the old objection `test_restored_status_yields_to_the_successor_of_its_adopted_copy`.

## Still open

A call for help is [safe](calls.md) in all of these, and the owner says `last_known`.

| Case | Cause | What would fix it | Expected failure |
|---|---|---|---|
| Two lost disks wrote within 15 s of each other. The later status is lost, and readers that showed it say `last_known` | A later boot dates a provisional write 10 s early. The second loss took the bound that would have raised it | An exact write time on every version: 9 bytes in each send | `test_later_status_is_kept_although_nothing_orders_it` |
| The same after a backup of a write without a wall clock, more than three such boots old | Its receipt has left the ring of three | An unbounded ring. One receipt for each disk would also cover a restored disk's new writes | The same |
| A wiped reader shows an adopted position or telemetry | A fix has no hash to carry the mark | Two layouts of rows for guesses. Not built: the next fix or reading replaces such a guess, unless it was set by hand | `test_wiped_reader_does_not_show_a_position_that_its_owner_has_adopted` |
| A new reader withholds a restored place that is older than an adopted one | The code counts places oldest first | A range of places. Not built: with 16 places that is 1,096 codes instead of 136, so a wrong set of texts would pass once in 950 times instead of 7,700 | `test_wiped_reader_shows_a_restored_place_that_is_older_than_an_adopted_one` |
| A clear takes the cell of a later call that was raised in contact, while the clear's disk has ended calls of other boots | Only the last end receipts travel with it | All of them, or waiting for the call log | `test_call_keeps_its_cell_over_an_earlier_clear_of_a_leading_wall_clock` |
| A write without a wall clock, dated by a lagging mesh clock, yields after a restart (season seeds 3022 and 40059: telemetry that never left its owner) | A restored backup of an earlier write looks the same | A receipt for every write without a wall clock, also in contact | `test_later_status_is_kept_although_nothing_orders_it` |
| A wiped radio writes a position or telemetry on a paused mesh clock and restarts, while that clock leads its wall clock or it has none (season seeds 3004536, 3000426, 3000417 and 3001940, the last two with `--roster`, where both values were equal). The next fix or reading replaces it | The owner's inputs are those of a rollback to that write, after which the mesh clock has jumped. Keeping the write would revive a backup's position there | A write time in each row. Not built: a row has no room, and a receipt would cost 9 bytes for each fix | `test_later_position_wins_on_a_mesh_clock_that_leads_the_wall_clock` |
| Readers store an earlier status with a higher stamp until its owner is heard again, and list it as `last_known` | Stores must agree, so only the owner chooses by the write times | | |

Where the two disks' wall clocks were both set, and one was wrong, the later wall time wins even if the stamps were right.
In 2,000 random histories with dense disk losses and steps of an hour, the earlier write won in 23 before the write times and in 20 after; 3 of those 20 are new.
The owner shows it as current in 6, and as `last_known` in the others.

## An attempt that we did not keep

We let the full row say which text cells are guesses (4 bits in the field of the call hash), and let such a row prove nothing about them.

| Marked | Fixes | Breaks |
|---|---|---|
| Every value that the owner holds as `last_known` | The wiped reader, and the undated backup | After any wipe, a reader that restarts or had reported the owner gone withholds its name, status and places until a client writes them again. 14 of 60 tiny fire-day seeds failed to converge, against 2 without it; the six that we read were for such a cell |
| Only an undated value that has displaced another | The undated backup | That value is usually the later one, and six tests of the write order then lost it at the reader |

Neither fixes the two lost disks within 15 s: the reader has already vouched for that cell, and takes its higher version.
The first is safe, but trades promise 5 after every wipe for promise 1 after a wipe of both the owner and the reader. It needs a reader that knows whether its own disk is old.
