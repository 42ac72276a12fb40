# Ctrl-S in a gateway's terminal stopped a client's texts

**Found by:** an independent tester (a model), clients.

**Symptom:** After one refused packet, a Meshtastic client neither got nor sent texts until the
terminal was unblocked.

**Cause:** The session logs a refusal while it holds its lock. [The launcher's
fix](bug-blocked-log-stops-mesh.md) had not been applied to the gateways.

**Fix:** Both gateways log through `NonBlockingHandler`. Beyond 10,000 queued lines, the oldest are lost.

**Test:** tests/gateways/test_blocked_gateway_log.py.
