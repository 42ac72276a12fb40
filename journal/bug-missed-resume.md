# A node stayed frozen after a missed `resume`

**Found by:** an independent tester (a model), backups.

**Symptom:** Its machine was cut off at the event. Afterwards the node was listed as running, and
answered no client.

**Cause:** A reconnection restored only whether a node is started. Missed `pause` and clock events
were lost in the same way, and so were played clock events when an agent or the launcher restarted.

**Fix:** `NodeTargets` holds the whole intended state, which is sent at each connection. Missed
messages and disk events are logged.

**Test:** `tests/live/test_reconnection.py`, `test_missed_events_take_effect_at_the_reconnection`;
`tests/live/test_node_targets.py`.
