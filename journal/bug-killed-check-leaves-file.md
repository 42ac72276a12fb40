# A killed `check` left a temporary file for ever

**Found by:** an independent tester (a model), operations.

**Symptom:** After a SIGKILL, `.NAME.PID.tmp` stayed in the output directory through later checks.

**Cause:** Each check removed only the file with its own process id.

**Fix:** The next check removes those whose process no longer exists.

**Options and cost:** One fixed name would let two concurrent checks write into the same file.

**Test:** `test_check_removes_the_temporary_file_of_a_killed_check_only` in
`tests/analysis/test_report_figures.py`.
