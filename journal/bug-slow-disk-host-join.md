# A host with a slow or full disk never joined

**Found by:** an independent tester (a model), backups.

**Symptom:** With 0.3 s for each fsync, the host logged 46 clock steps in 30 s and booted no node.
With a full disk it reconnected in a tight loop, without a message.

**Cause:** It wrote `mesh.json` between the two readings of a clock sample, at every attempt.
asyncio took the write's `OSError` for a lost connection.

**Fix:** The manifest is written before the first sample, and only if it changed. A sample reads the
clock once. A failed write ends the command with its cause, and every reconnection waits 1 s.

**Test:** `tests/live/test_reconnection.py`, `test_host_with_a_slow_disk_joins` and
`test_host_that_cannot_store_its_manifest_exits_with_the_cause`.
