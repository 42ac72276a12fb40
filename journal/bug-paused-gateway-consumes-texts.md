# A pause of the Meshtastic gateway made a short command consume texts

- **Found by:** independent tester (a model), clients.
- **Symptom:** `--sendtext --ack` exited 1 s after its ACK, while the gateway was paused for 7 s. No
  listener then got the unread text.
- **Cause:** The client's stay was measured up to the moment at which the gateway read the end of the
  stream, or a frame.
- **Fix:** It is measured up to the last moment at which the socket had nothing to read, which the
  gateway checks every 200 ms.
- **Cost:** A listener may need 5.2 s instead of 5 s to consume a text.
- **Test:** `test_client_that_leaves_while_the_gateway_is_paused_consumes_nothing` in
  `tests/gateways/test_meshtastic_backlog.py`.
