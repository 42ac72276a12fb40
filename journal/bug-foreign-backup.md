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

**Backups of `dd29bf4` and `5bce3e4`** have no `identity.json`. They are opened, and refused before any
record changes if one of these shows another owner:

| Evidence | Present in |
|---|---|
| The address in the own session | Every database of `5bce3e4` |
| The sender of the own messages, or the recipient of a direct message in the inbox | Those of `dd29bf4` with such a message |
| An `inbox_id` that another node's watermark has | A mesh that has run since its upgrade from `dd29bf4` |
| A record format from before the mesh was created | Meshes with `first_record_format` in `mesh.json` |
| Direct messages to or from the node, and walk-ins' public keys, none of which fits this mesh's keys | Those with such a message, or with a walk-in of the same machine |

**Test:** `tests/live/test_backup.py`, each test with `refused` or `another_mesh` in its name.

**A database without any of these** was first accepted, as undecidable: it depends on no key, and refusing every unproven backup would
refuse a node's own. That overlooked its random `inbox_id`. The watermark now keeps the id that the node had at its upgrade, and an
unproven database with another id is refused. It could be the node's own from before a wipe, so the error says how to accept it.
A `dd29bf4` mesh has no watermark until its first boot under a later release, and takes the databases that it has then as its own.
