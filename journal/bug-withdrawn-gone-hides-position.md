# A dead radio's position that arrives just after its gone report is not shown (open)

**Found by** a developer (a model), while fixing [the same for a status](bug-withdrawn-gone-hides-status.md). It is a regression
of [the same earlier fix](bug-gone-owner-returns-with-old-cells.md).

**Symptom.** A radio moves out of range, sets "MAYDAY" and dies. Its holder returns just after the gone report. The reader shows
"MAYDAY" with no position.

**Cause.** A new position or telemetry must be written or vouched for since the gone report. The owner died before it.

**Proposed fix.** Let `Replica._get_required_cell_us` and the second gone report treat a new row cell like a new text cell. That
showed the position in the test's scenario. It is left out because it changes what nodes send: a shown position enters
`ShownRowLog`, and is returned to an owner that loses its disk. The frames differed in 1 of 8 runs of this scenario, one with a
later wipe, and in 0 of 31 tiny soak seeds.

**Test.** `test_evidence_that_withdraws_a_gone_report_brings_the_last_cells` in tests/protocol/test_last_status.py. Its cases of a
changed position are expected failures.
