# SIGTERM to `soak` left its workers running

**Found by:** independent tester (a model), files and planning

**Symptom:** The workers, and their temporary directories, outlived the command.

**Cause:** SIGTERM had its default action, and a worker never noticed its parent's end.

**Fix:** SIGTERM ends the search as Ctrl-C does: the workers are killed and their directories
removed. A worker also exits when its parent is killed.

**Test:** `test_soak_leaves_no_process` in tests/simulation/test_run_failures.py.
