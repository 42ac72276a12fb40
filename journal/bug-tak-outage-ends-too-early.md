# The notice of an outage did not cover a lost 911

- **Found by:** a model tester, with taky paused for 40 s.
- **Symptom:** A user's alert was lost. The gateway then asked users to repeat what they had sent in an interval that ended 8 s before that alert.
- **Cause:** The outage ended when the gateway had connected. The kernel accepts a connection for a frozen server, and taky, on waking, routes what its users
  have sent before it takes the new connection.
- **Fix:** The outage ends at the connection's first pong.
- **Wrong at first:** A first gateway then stored no contact until its first batch was confirmed, so a kill before that gave no notice.
  `test_alert_from_while_the_gateway_was_stopped_reaches_the_mesh` showed it.
- **Still open:** [The alert itself is lost](bug-tak-alert-dropped.md) until its user repeats it.
- **Test:** `test_outage_ends_when_the_server_answers`.

**Cost.** None is known; it was not measured.
