# A dead radio was shown with its last status, but without its unchanged position

**Found by** a run of the fault tests on other random streams: `test_evidence_that_withdraws_a_gone_report_brings_the_last_cells`
failed on 2 of 3.

**Symptom.** A radio dies behind a partition, without having moved, and is reported gone. Its neighbour returns with later evidence
and its last status. Readers show it as alive, with no position.

**Cause.** A cell from before a gone report needs a later full row. Only the returning radio had one, and it relayed for a silent
owner only if it held a newer cell than its parent.

**Fix.** It also relays if its parent's full row is older than its own by more than the catch-up time (`Replica.has_later_row`).

**Cost.** A few laps of turns by such a radio.

**Test.** `test_returning_radio_vouches_for_the_unchanged_position_of_a_dead_one` in tests/protocol/test_carried_rows.py.
