# The `writes` topic never reported `superseded`

- **Found by:** independent tester (a model), clients.
- **Symptom:** A subscriber's last word on a replaced write was `pending`.
- **Cause:** Only stores and acknowledgements caused a notification.
- **Fix:** A store that replaces a pending write reports that write first.
- **Test:** `test_writes_topic_reports_a_superseded_write` in `tests/live/test_write_outcomes.py`.
