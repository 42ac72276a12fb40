# Ctrl-C and a killed process exited 1, the status of a broken promise

**Found by:** independent tester (a model), files and planning

**Symptom:** `check`, `soak` and a starting `run` exited 1 on Ctrl-C. A killed checker or soak
worker gave a traceback and 1.

**Cause:** Only the simulation itself was inside `exit_on_run_failure`, and only two exception types
were handled. click and Python use 1 for everything else.

**Fix:** The handler decorates the whole of `run`, `check`, `compare`, `capacity` and `soak`, and
any failure gives 3. Ctrl-C gives 130 in every command that does not handle it. A conversion that
loses a process is repeated in the main process.

**Test:** `test_failure_is_not_a_broken_promise` and `test_conversion_survives_a_killed_process` in
tests/simulation/test_run_failures.py.
