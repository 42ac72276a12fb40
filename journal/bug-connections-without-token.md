# Connections without the token ended the mesh

**Found by:** an independent reviewer (a model).

**Symptom:** Under `ulimit -n 1024`, 1,100 idle connections to `--listen` made the launcher exit: it
could not open `mesh-time`.

**Cause:** The listener accepted without a limit before the TLS handshake.

**Fix:** At most 64 handshakes run at once, and a further connection ends the oldest.

**Options and cost:** Waiting for a free handshake would let idle connections keep a real host out
for 5 s per 64 of them. A sustained flood can still delay a join.

**Test:** `tests/live/test_resource_faults.py`,
`test_host_joins_among_connections_without_the_token`.
