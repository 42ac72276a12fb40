# A status that arrived just after a gone report was never shown

**Found by** an independent tester (a model), review of the cell fixes. A regression of
[an earlier fix](bug-gone-owner-returns-with-old-cells.md).

**Symptom.** After 11 minutes out of range a radio set "MAYDAY", got the acknowledgement and died. Its holder returned just after the
gone report. The reader said `catching_up`, with no cells, for ten minutes, and then `gone`. No client ever got the status.

**Cause.** After a gone report, a cell had to be written or vouched for since that report. An owner that died before it has no such
proof. Its evidence was recent enough to withdraw the report, and late cells went to subscribers only for gone owners.

**Fix.** Proof from the 15 minutes before the report is enough for a cell that is new to the reader, and for any cell of an owner
with no evidence since the report. A text cell must not be older than the held row says. A second gone report passes on the cells
that are still unshown.

Accepting that proof for every cell was rejected: an old row would make a returning owner's replaced cells readable again.

**Cost.** A returning owner can be shown with a value from those 15 minutes until its later one arrives. That value is newer than
any that the reader has shown.

**Tests.** `test_evidence_that_withdraws_a_gone_report_brings_the_last_cells` and
`test_second_gone_report_passes_on_a_status_that_no_row_vouched_for` in tests/protocol/test_last_status.py.
