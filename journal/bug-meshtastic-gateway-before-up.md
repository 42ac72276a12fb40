# A first Meshtastic gateway that started before its node skipped texts

- **Found by:** independent tester (a model), clients.
- **Symptom:** Three delivered texts reached no client.
- **Cause:** The start position was taken at the first client's handshake if the node was down at
  the gateway's start.
- **Fix:** The position is stored at the start. If the node is down, it is the beginning of the
  inbox.
- **Options:** Skipping by `received_at` was rejected, because a step of the clock would lose texts.
- **Cost:** Such a gateway also forwards older texts, with their original receive times.
- **Test:** `test_first_gateway_that_starts_before_its_node_skips_nothing` in
  `tests/gateways/test_meshtastic_backlog.py`.
