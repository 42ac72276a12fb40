# The report's slowest messages omitted the slowest

**Found by:** independent tester (a model), files and planning

**Symptom:** A message that waited 10 minutes for a partition to heal was missing from the table,
under a heading that says "Reached everyone after".

**Cause:** The table ranked by `completion_s`, which covers only the recipients in steady contact.

**Fix:** `details/messages.csv` gains three columns over all recipients, and the table uses them.
Results without those columns are recomputed from the history, as those of format 1 are.

**Test:** `test_slowest_messages_include_recipients_out_of_contact` in
tests/analysis/test_report_figures.py.
