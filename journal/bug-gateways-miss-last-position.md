# Both gateways missed the position written just before a shutdown

- **Found by:** independent testers (models), clients and gateways.
- **Symptom:** The page's exports and `meshtastic --listen` left a stopped radio 4 km from its last
  position.
- **Cause:** The page polled, and the Meshtastic gateway read the node again at each change. Both
  reads came after the gone report, when cells are unreadable.
- **Fix:** `NodeFollower` keeps each owner's newest view in the `nodes` stream, and passes it to
  `handle_final_view` before the gone report.
- **Options:** Using every streamed view was rejected: one can be older than a poll or a handshake,
  so positions would move back.
- **Cost:** Such a position has no fix time if the node sent both together.
  The web gateway now receives the `nodes` topic.
- **Test:** `test_log_has_cells_that_arrive_with_the_gone_report` in
  `tests/gateways/test_web_server.py`.
  `test_position_that_arrives_with_the_gone_report_is_forwarded` in
  `tests/gateways/test_meshtastic_session.py`.
