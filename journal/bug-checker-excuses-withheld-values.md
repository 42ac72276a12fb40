# The checkers excused values that a reader could know

- **Found by:** a model tester, with planted bugs, and a second reader (a model) of the rule for [guesses](bug-earlier-write-wins-after-lost-disk.md#guesses-at-readers).
- **Symptom:** A reader that was planted to withhold a status for ever counted as converged, if the wiped owner had restarted between the write and its first contact,
  or if the reader had been off during a write that the owner later adopted. The live audit excused every text at every reader that had ever lost a disk, once the owner had lost one.
- **Cause:** The checker took any store in a later boot for a guess, and "has not shown the cell" for "has a new disk". The random histories of the core made the second mistake too.
- **Fix:** The last write may be withheld only if the owner's present disk has adopted it. A disk that has not shown the cell must also have shown nothing of the writing disk before that write.
  The audit requires that the owner itself lists the text as `last_known`, and takes the same evidence from the polls. The random histories compare the disk's first contact with the write.
- **A wrong guess:** that a reader without a lost disk may never withhold. An empty disk cannot tell that it is the node's first, so a late first contact is enough.
- **Cost:** None for the nodes. The checker now reports over-withholding that it used to hide. It can report a reader whose mesh clock jumped in its first boot, after the write: that reader dates its disk by the jump (seeds 3000567 and 3004536 with `--fire-day --season`).
  It cannot tell that from a first contact on a paused clock, so `last_known` is its only safe answer.
  It still excuses a disk that had met the mesh, but nothing of that owner: the history does not say whether their clocks were shared.
- **Tests:** test_guessed_cells.py (`test_checker_expects_a_write_whose_*`, `test_checker_expects_an_adopted_write_*`), `test_search_finds_a_guess_that_an_older_disk_withholds`,
  and `test_last_known_status_converges_only_if_the_reader_cannot_know_it` for the audit.
