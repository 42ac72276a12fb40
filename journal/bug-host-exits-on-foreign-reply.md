# A host exited when another program answered at the launcher's address

**Found by:** an independent tester (a model), operations.

**Symptom:** While the launcher was down, one `HTTP/1.1 503` made `cellmesh host` kill its nodes and
exit.

**Cause:** Every refused handshake was fatal, although such a reply proves nothing.

**Fix:** A host that has joined logs a refusal and retries. Before its first join, it still exits
with the cause.

**Test:** `tests/live/test_reconnection.py`,
`test_host_outlives_another_program_at_the_launchers_address`.
