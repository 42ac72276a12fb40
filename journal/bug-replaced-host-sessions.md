# A replaced host continued its superseded sessions

**Found by:** an independent tester (a model), by reading.

**Symptom:** A host that returned after its replacement had left kept its node processes, although
the mesh had seen later sessions of them. Two machines with one name and path took the share from
each other without end.

**Cause:** The launcher recognised a host only by name and path, and kept no record of a change of
hosts.

**Fix:** Each run of `cellmesh host` has an id. A host restarts its nodes if another run had the
share in between, and a displaced run exits.

**Options and cost:** While it is cut off, the first host cannot know of its replacement, and keeps
serving its clients. The link between machines is now `cellmesh-live/3`.

**Test:** `tests/live/test_reconnection.py`, `test_replaced_host_ends_or_restarts_its_sessions` and
`test_host_with_the_same_name_and_path_ends_the_earlier_one`.
