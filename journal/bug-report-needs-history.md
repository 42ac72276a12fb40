# `report` refused released results without their history

**Found by:** an independent tester (a model), operations.

**Symptom:** With `history/` deleted, `5bce3e4` wrote a report of its own output, and the new code
refused it.

**Cause:** Results without the new columns of `messages.csv` were always recomputed.

**Fix:** Without a history, the report uses the stored results, omits the slowest messages and
warns.

**Options and cost:** The earlier columns leave out recipients that were out of contact, so they
cannot fill that table.

**Test:** `test_earlier_results_without_their_history_give_a_report` in
`tests/analysis/test_report_figures.py`.
