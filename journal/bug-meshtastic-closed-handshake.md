# Meshtastic clients failed if the node was down at their handshake

- **Found by:** a reviewer (a model), by reading and running the client.
- **Symptom:** Two of three `--listen` clients exited with "Bad file descriptor".
- **Cause:** The gateway closed the connection and relied on a retry. The library's reconnection
  closes the socket under its own write.
- **Fix:** The connection stays open, heartbeats are answered, and the handshake is sent when the
  node returns.
- **Test:** `test_handshake_waits_for_node` in `tests/gateways/test_meshtastic_session.py`.
