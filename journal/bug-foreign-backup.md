# A node published another node's backup as its own

**Found by:** an independent tester (a model), operations.

**Symptom:** After `nodes/` was copied into a new mesh whose roster had gained a row, `ana` showed
ben's status and had his direct message. A backup restored under the wrong address did the same.

**Cause:** Nothing compared a database with the node that opened it.

**Fix:** Each boot stores the node's address and name, and a hash of the roster, in `identity.json`.
A boot that does not match is refused before the database is opened. The roster counts because a
relay's database names other nodes by address too.

**Options and cost:** Comparing `mesh_id` would also refuse a roster that only grew at its end,
which works. A backup of an earlier release has no `identity.json`, and is taken on trust.

**Test:** `tests/live/test_backup.py`, `test_backup_of_another_node_is_refused_and_unchanged` and
`test_databases_open_in_a_new_mesh_only_if_every_address_is_kept`.

**Open:** `test_backup_of_another_node_is_refused_if_an_earlier_release_made_it` is an expected
failure.
