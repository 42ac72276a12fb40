# Ctrl-C during the conversion of the history lost the run

**Found by:** independent tester (a model), files and planning

**Symptom:** Ctrl-C after the simulation, or a second Ctrl-C during it, left private parts and no
manifest.

**Cause:** `KeyboardInterrupt` could arise inside `finalize_history`, which no command repeats.

**Fix:** SIGINT and SIGTERM are deferred until the manifest is written. A finished simulation keeps
`is_complete` true, and the message says that `cellmesh check` gives its summary.

**Options and cost:** Blocking the signals in the main thread is not enough, because Arrow's threads
would receive them. Ctrl-C now waits for the conversion.

**Test:** `test_interrupt_during_the_conversion_keeps_the_history` in
tests/simulation/test_run_failures.py.
