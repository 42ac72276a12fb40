# A gateway restart during `--ack` lost the ACK and consumed texts

- **Found by:** independent tester (a model), clients.
- **Symptom:** The CLI timed out although the message was delivered, and no later client got the
  unread texts.
- **Cause:** The library reconnects after 1 s without repeating its packet. Unacknowledged packets
  were only in memory, so it looked like a listener.
- **Fix:** `WaitingClients` stores them. Each client that connects within 30 s of the start takes
  them over.
- **Options:** A reconnected client sends no first heartbeat, but requiring one would stop other
  clients from ever consuming a text.
- **Cost:** A new state file, written when a packet starts and ends its wait. A listener that takes
  over a packet consumes nothing while that packet waits.
- **Test:** `test_client_that_reconnects_gets_its_acknowledgement_and_consumes_nothing` in
  `tests/gateways/test_meshtastic_backlog.py`.
