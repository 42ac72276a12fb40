# A new gateway showed no call of a mesh that still ran 0.5.0

- **Found by:** a model, by reading, and then on the released programs.
- **Symptom:** After an upgrade, only the gateway was restarted. It looked live, and an SOS raised no alarm.
- **Cause:** Gateways alarm from `NodeView.calls`, which such a node leaves empty.
- **Fix:** `NodeInfo.has_call_ids`. Without it, every gateway treats its node as unavailable, and names the cause.
- **Cost:** The gateway shows nothing new until the mesh is restarted.
- **Test:** `test_node_that_lists_no_calls_is_not_shown_as_live`.
