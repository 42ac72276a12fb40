# One log line stopped the mesh while its terminal took no output

**Found by:** an independent tester (a model), operations.

**Symptom:** After Ctrl-S in the launcher's terminal, the death of one node stopped all radio traffic,
and running radios were reported gone.

**Cause:** The launcher and the agents wrote their log from the loop that routes the frames.

**Fix:** A thread writes the lines. The loop waits 0.5 s for the first line, and not at all for those
behind it.

**Options and cost:** A non-blocking descriptor would be shared with the user's shell. A process that
exits while the output is blocked loses its queued lines.

**Test:** `tests/live/test_resource_faults.py`,
`test_mesh_runs_while_the_log_is_blocked_and_logs_afterwards`.
