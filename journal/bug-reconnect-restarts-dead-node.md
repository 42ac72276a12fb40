# A dead node booted again without `start`

**Found by:** an independent tester (a model), operations.

**Symptom:** A killed node was running again after its machine reconnected. The restart of a local
agent did the same.

**Cause:** The launcher did not distinguish a dead node from one that should run.

**Fix:** The agent reports each failure, and again after a reconnection. The launcher leaves those
nodes stopped.

**Options and cost:** A new run of `cellmesh host` still boots all its nodes, as `up` does: a
machine's shutdown can kill the nodes before their agent.

**Test:** `tests/live/test_reconnection.py`, `test_dead_node_stays_stopped_after_a_reconnection` and
`test_dead_node_stays_stopped_when_its_agent_is_replaced`.
