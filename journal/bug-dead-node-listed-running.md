# A node that died on a read-only disk stayed listed as running

**Found by:** an independent tester (a model), operations.

**Symptom:** `cellmesh nodes` listed the dead process, and `start` exited with 0 without booting it.

**Cause:** The agent removed the node's socket before it recorded the exit, and that error ended the task.

**Fix:** A socket that cannot be removed is left for the next boot, at the launcher's exit too.

**Test:** `tests/live/test_resource_faults.py`,
`test_dead_node_is_stopped_although_its_socket_cannot_be_removed`.
