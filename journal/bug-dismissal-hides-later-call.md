# A dismissal by name that waited in its client hid a later call

- **Found by:** a model, by reading.
- **Symptom:** `dismiss ana`, meant for her first call, arrived after her second one and removed that from all clients.
- **Cause:** A name covered each call that the server had confirmed. Nothing bounds how long a client holds a request: MQTT has no send time, and a TAK client's clock may be wrong.
- **Fix:** A name covers only the radio's first call that the gateway knows, the only one that the request can mean whenever it was made.
  A later call needs `NAME CALL_ID`, or MQTT's JSON form. The refusal quotes that command with the call's text.
- **Cost:** One more chat for a TAK user. An MQTT program that dismisses by name must send the `call_id`, since its refusal is only logged.
- **The same mistake:** A name also covered a place's later version, or a new place of that name. Places have the same rule.
- **Test:** `tests/gateways/test_bridge_dismissal.py`.
