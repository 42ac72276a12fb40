# Queued TAK and MQTT requests changed their order

- **Found by:** a model tester, with taky and mosquitto.
- **Symptom:** While the node was down, "Evacuate now" overtook "Hold your position", and a new 911 overtook the cancellation of the
  last one, so the radios read "cancelled" last.
- **Cause:** The writer sorted urgent requests before all others. A refused request that was repeated also kept its old position.
- **Fix:** Each request has a sequence number. An urgent one overtakes only other authors, and takes its author's earlier ones along.
  MQTT does not name a publisher, so all its requests have one author. A TAK cancellation has no link to its user, so an author is
  matched by UID or by callsign.
- **Also found by reading:** "the node is shutting down" was a final refusal. So was "unknown channel" from a wiped node; that request
  now waits, for at most the 15 minutes after the boot, if the gateway has seen the name before.
- **Rejected:** One queue for all. A 911 would wait behind up to 1,000 chats of other users.
- **Cost:** An urgent MQTT message waits for the earlier ones while the ring is full.
- **Test:** `tests/gateways/test_bridge_writer.py`; `test_request_survives_a_kill_while_the_node_is_down`, which had pinned the wrong order.
