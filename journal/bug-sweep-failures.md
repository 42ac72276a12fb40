# Sweeps that hung, aborted late or could not resume

**Found by:** testers (models).

**Symptom:** A refused preset ended `compare` after other runs. `sites`, interrupted while it drew,
refused its own output directory. Dask's dashboard port hung the command, and a `tls://` address ended in
a traceback. A frozen worker stalled a sweep for 599 s.

**Cause:** Cases were validated by their own run. Files were written one by one into the output
directory, in `compare` and `capacity` too. Dask's client has no timeout for its handshake, and its
scheduler looks for silent workers only every 5 minutes.

**Fix:** Every plan, protocol and size gets a trial boot first. Output is staged in a hidden
subdirectory, and moved when complete. One request with a timeout precedes the client. Calls to the
scheduler time out, and a worker that holds a run and sends no heartbeat in 45 polls is unregistered.

**Cost:** A worker that was only paused for that long has to be started again, unless its nanny does
that.

**Tests:** `test_refused_preset_stops_the_comparison_before_any_run`,
`test_command_that_is_interrupted_while_it_draws_can_be_repeated`,
`test_port_that_never_answers_is_refused`, `test_unusable_scheme_is_refused_without_a_traceback`,
`test_task_of_a_frozen_worker_is_repeated`.

## A stopped run process stalled a sweep

**Found by** a model that read the fix above. After SIGSTOP of a run's process, local or under a Dask worker that kept its heartbeat, the sweep waited without end.

**Cause:** The parent waited only for a reply or the end of the pipe. It also blocked, without noticing Ctrl-C, while it sent a large request to a stopped idle process.

**Fix:** A thread does the exchange. The parent kills a process that `waitid` shows as stopped in 225 consecutive polls (45 s), and the run is repeated. Polls are counted, so Ctrl-Z on the whole sweep loses nothing.

**Rejected:** A heartbeat from the process: a long call that holds the GIL on a loaded machine would look like a stop.

**Tests:** `test_task_of_a_stopped_process_is_repeated`, `test_large_request_to_a_stopped_idle_process_is_repeated`.
