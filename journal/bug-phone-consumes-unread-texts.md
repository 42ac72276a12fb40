# A phone that lost its link consumed texts

- **Found by:** independent tester (a model), gateways, and a reviewer (a model), by reading.
- **Symptom:** A phone that was lost between its two handshake stages consumed every unread text. A
  heartbeat that crossed a text consumed that text.
- **Cause:** A tunnel reads and closes in order for a phone that is lost, and any frame that arrived
  after a text counted as sent after it. No frame of the apps answers a text.
- **Fix:** A client that reaches the second stage consumes nothing, and gets the whole inbox at each
  connection. The Android app's source drops a text whose packet ID it has stored, and the iOS app
  does since its pull request 2226. The apps were not run. A client in the first stage, as
  `meshtastic --no-nodes` always is, consumes only by a frame that comes 5 s after the text.
- **Wrong guess:** That the 5 s suffice for phones too. A tunnel can delay a frame for longer.
- **Cost:** The inbox crosses the tunnel at each connection, and a text that is deleted in the app
  returns. `--no-nodes` consumes texts only at its heartbeats, every 300 s.
- **Test:** `test_phone_that_is_lost_in_its_first_stage_consumes_nothing`,
  `test_heartbeat_that_a_tunnel_has_delayed_consumes_nothing` and
  `test_consumed_texts_reach_every_later_client_with_a_label` in
  `tests/gateways/test_meshtastic_backlog.py`.
