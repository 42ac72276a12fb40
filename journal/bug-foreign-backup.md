# A node published another node's backup as its own

**Found by:** an independent tester (a model), operations.

**Symptom:** After `nodes/` was copied into a new mesh whose roster had gained a row, `ana` showed
ben's status and had his direct message. A backup restored under the wrong address did the same.

**Cause:** Nothing compared a database with the node that opened it.

**Fix:** Each boot stores the node's address and name, and the `mesh_id`, in `identity.json`.
A boot that does not match is refused before the database is opened.

**Wrong guess:** That a roster which only grew at its end works, so a hash of the names suffices.
A second tester appended one radio: a message to `#command` arrived on `#crew`, and a position moved
by 460 m. Stored channels are ranks by member count, and positions are relative to the nodes' centre.

**Options and cost:** Hashing those too would still accept other keys, which direct messages are
encrypted with. So a database cannot move to a new mesh at all.
A backup of an earlier release has no `identity.json`, and is taken on trust.

**Test:** `tests/live/test_backup.py`, `test_backup_of_another_node_is_refused_and_unchanged` and
`test_database_of_another_mesh_is_refused`.

**Open:** `test_backup_of_another_node_is_refused_if_an_earlier_release_made_it` is an expected
failure.
