# The `writes` topic never reported `superseded`

- **Found by:** independent tester (a model), clients.
- **Symptom:** A subscriber's last word on a replaced write was `pending`.
- **Cause:** Only stores and acknowledgements caused a notification.
- **Fix:** A store that replaces a pending write reports that write first. At a slow subscriber
  this at first displaced an unsent acknowledgement, so each state now has its own queue entry.
- **Test:** `test_writes_topic_reports_a_superseded_write` in `tests/live/test_write_outcomes.py`.
  `test_superseded_write_does_not_displace_an_unsent_acknowledgement` in
  `tests/live/test_api_state.py`.
