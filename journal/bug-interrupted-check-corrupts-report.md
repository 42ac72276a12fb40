# An interrupted `check` damaged a finished run's results

**Found by:** independent tester (a model), files and planning

**Symptom:** After Ctrl-C, `details/messages.csv` had 5 of its 1,500 rows, and `report` used it
without a warning.

**Cause:** Each file was overwritten in place.

**Fix:** Each file is written under a temporary name and then renamed. The files follow from the
history alone, so a mixture of old and new ones is consistent.

**Test:** `test_interrupted_check_leaves_the_earlier_results_whole` in
tests/analysis/test_report_figures.py.

**The first script** waits for a file to shrink, which no longer happens, so it ends without a verdict. Another
independent tester (a model) sent SIGINT, SIGTERM and SIGKILL during the write: the results stayed identical in 6 of 6 tries.
