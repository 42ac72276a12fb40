# A reader's restart postponed its gone report by up to 15 minutes

**Found by** two independent testers (models), cells and client record.

**How it showed.** A reader that restarted 12 minutes after an owner died answered `catching_up` until minute 27.

**Cause.** The timeout counted from the boot, because the reader forgot what it had heard before.

**Fix.** The reader stores for how long each overdue owner has been silent, every 30 s, and shortens that in the sync
that brings newer evidence (`cells/silences.py`). An owner is overdue after the **catch-up time**: 120 s and three cycles.
After a boot the reader also waits for that long, so that newer evidence can arrive.

| Option | Why not |
|---|---|
| Count from any evidence that neighbours give | The reader may have heard the owner later than they did: a false report |
| Store the evidence on the mesh clock | After the boot, a merge of clocks or a restored disk looks like a long absence: a false report |
| Store every owner's silence | A sync for every report that the node hears |

**Wrong guess.** The first fix deleted the silence on any evidence that was new since the boot. Neighbours give a booted reader
the old evidence again, so a second restart within 120 s renewed the timeout: gone after 1,582 s, and now after 937 s. An
independent tester (a model), client record, found it.

**What remains.** The time for which the reader was off does not count, nor does a silence shorter than the catch-up
time, nor anything after a wipe. A node cannot tell "I was off for ten minutes" from "my disk is ten minutes old, and
I heard the owner just now". It answers `catching_up`, with no cells, for at most 15 minutes.

No fix is possible. Let a reader boot at minute 10 among nodes that last heard the owner at minute 0. In one run, both were
switched off at minute 0, and `gone` is due at minute 15. In another, they shared a partition until minute 10, and the reader's
disk of minute 0 was then restored: `gone` is false until minute 25. The reader's disk, clocks and frames are the same in both.

**Cost.** One sync in 30 s while an owner is overdue.

**Tests.** `test_restart_does_not_renew_the_timeout_of_a_dead_radio`,
`test_second_restart_does_not_renew_the_timeout_of_a_dead_radio`, and for the opposite error
`test_evidence_just_before_a_crash_outranks_the_stored_silence`.
`test_time_for_which_the_reader_was_off_counts_toward_the_timeout` is an expected failure.

**No longer an open bug.** It is one of the [undecidable cases](../docs/guarantees.md#undecidable-cases), and has a defined behaviour.
The test is `test_timeout_omits_the_time_for_which_the_reader_was_off` in tests/protocol/test_cell_restarts.py.
