# A host's wall clock went back after an outage of the launcher

**Found by:** an independent tester (a model), by reading.

**Symptom:** Above speed 1, the nodes of a host run ahead while the launcher is down. The next
launch restarted them on the launcher's earlier clock.

**Cause:** Only the launcher stored the lead, and its value covers 60 s.

**Fix:** A host stores its own lead while it is disconnected, and boots its nodes on the later of
the two clocks.

**Options and cost:** Storing it at all times would move the host's clock further ahead of the
others at each of its restarts.

**Test:** `tests/live/test_reconnection.py`,
`test_host_keeps_the_lead_that_it_gained_without_a_launcher`.
