# Idle Meshtastic clients used all of a node's connections

- **Found by:** an independent tester (a model).
- **Symptom:** With 128 idle clients, no other program could reach the node.
- **Cause:** Each client holds two of the node's 256 connections, and the gateway had no limit.
- **Fix:** The gateway serves 32 clients, and closes and logs any more.
- **Test:** `test_clients_beyond_the_limit_are_refused` in
  `tests/gateways/test_meshtastic_session.py`.
