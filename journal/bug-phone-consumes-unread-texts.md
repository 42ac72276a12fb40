# A phone that lost its link consumed texts

- **Found by:** independent tester (a model), gateways, and a reviewer (a model), by reading.
- **Symptom:** A phone that was lost between its two handshake stages consumed every unread text. A
  heartbeat that crossed a text consumed that text.
- **Cause:** A phone was recognized only at the second stage, and any frame that arrived after a
  text counted as sent after it.
- **Fix:** Either stage selects the rule for phones. A frame covers only the texts that were
  forwarded 5 s before it.
- **Options:** The protocol has no frame that proves a read, so a frame that a tunnel delays for
  over 5 s still counts.
- **Cost:** `meshtastic --no-nodes` sends the first stage too, so it now consumes texts only at its
  heartbeats, every 300 s.
- **Test:** `test_phone_that_is_lost_in_its_first_stage_consumes_nothing`,
  `test_heartbeat_that_crosses_a_text_does_not_consume_it` in
  `tests/gateways/test_meshtastic_backlog.py`.
- **Open:** `test_heartbeat_that_a_tunnel_has_delayed_consumes_nothing` is an expected failure.
