# A late status ended the subscriptions of released clients

**Found by:** an independent tester (a model), of the fixes.

**Symptom:** On an upgraded mesh, `cellmesh watch` of 7be78c5 exited with a `ValidationError` when a
status arrived after its owner's gone report (2 of 2). No release has this bug.

**Cause:** The status came in a new type of object, and clients decode a closed union.

**Fix:** `late_cells` is an optional field of the gone `node`. An opt-in topic or request field was
rejected: released nodes refuse both, so a new client could not subscribe to them.

**Cost:** Released clients ignore the field, and so do not show the late status.

**Tests:** tests/live/test_stream_compatibility.py.
