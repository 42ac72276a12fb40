# On a slow link, the page stopped showing messages and looked live

- **Found by:** independent tester (a model), clients.
- **Symptom:** At 128 kbit/s and with 1,000 messages, no new message appeared after a restart of the
  gateway.
- **Cause:** The whole history came in one response, which never beat the timeout of 15 s. The page
  ignored the failure.
- **Fix:** The page requests 100 entries at a time. While more follow, or after a failed request, it
  says that newer messages may be missing.
- **Test:** `test_history_loads_in_bounded_responses_and_a_failure_is_shown` in
  `tests/gateways/test_web_messages.py`.
