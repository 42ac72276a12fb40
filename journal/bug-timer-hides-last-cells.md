# A subscriber could miss an owner's last cells

- **Found by:** the gateways' developer (a model), by reading.
- **Symptom:** If a timer reported an owner gone just after its last cell arrived, the `nodes` stream
  had only the gone report. It was shown with a test protocol on a live node.
- **Cause:** The stream cleared its set of changed owners and then ran the due timers, so the gone
  report found nothing unsent to keep.
- **Fix:** The timers run first.
- **Test:** `test_subscriber_sees_last_status_that_arrives_with_the_gone_report` in
  `tests/live/test_notices.py`, with the timer's case.
