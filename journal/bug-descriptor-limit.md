# A node exited when its clients reached the open-file limit

**Found by:** an independent tester (a model), operations.

**Symptom:** With a soft limit of 256 and 250 idle clients, or of 1,024 and a burst of 3,000, the
node exited. `control.sock` ended the whole mesh in the same way.

**Cause:** The soft limit was never raised for 256 clients. asyncio accepts its whole backlog before
any is refused, and reports EMFILE to the exception handler, which ends the process.

**Fix:** `up` and `host` raise the soft limit. The server accepts one connection at a time, closes
an excess one at once, and retries after an error.

**Options and cost:** A hard limit below about 390 is now refused at the start, with the number that
is needed.

**Test:** `tests/live/test_resource_faults.py`,
`test_excess_clients_are_refused_under_a_low_descriptor_limit` and
`test_node_serves_again_after_it_could_not_accept`.
