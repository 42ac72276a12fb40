# An agent that died during the first boots ended the mesh

**Found by:** an independent tester (a model), operations.

**Symptom:** `up` exited with "no node is running; the agent on this machine disconnected" instead
of restarting the agent.

**Cause:** The [check that a node has booted](bug-up-without-nodes.md) took the agent's death for
the result of its boots.

**Fix:** Only an agent that has answered its commands gives that result. `up` waits for the
replacement before it reports how many nodes run.

**Wrong guess:** Taking any unanswered command for the agent's death. An event at time 0 then kept
`up` from ever reporting; `test_mesh_is_up_although_an_event_outlasts_the_first_boots` shows it.

**Test:** `test_agent_that_dies_during_the_first_boots_is_restarted` in `tests/live/test_stopping.py`.
