# Gateways missed a repeated or ended call, and a late request ended a newer one

- **Found by:** model testers; the late requests were a lead from reading.
- **Symptom:** A call that was raised and cleared during an outage never alarmed. A `dismiss` that the broker had queued, or a `/sos clear` in a
  paused gateway's socket, ended a call that its author had never seen.
- **Cause:** The gateways followed one cell for each radio, and neither request named a call.
- **Fix:** They follow `NodeView.calls`. TAK gets one alert for each call, and a chat at its end. MQTT gets each call on `emergency`, and a retained
  `calls/ID`. A call that the node no longer lists stays last known.
- **Which call a request means:** Neither protocol has a field for it, so the order of the stream decides. A dismissal covers what the server had
  confirmed before the request was read. A clear covers a call of which the client was told before the packet's last byte arrived. MQTT clients
  can also name the `call_id`, and a request that waited in the client [has its own rule](bug-dismissal-hides-later-call.md).
- **Cost:** On a gateway's first start, ended calls are history and raise no alarm.
- **Test:** `tests/gateways/test_repeated_calls.py`, `test_late_dismissal_spares_a_newer_place`.
