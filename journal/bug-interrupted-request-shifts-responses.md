# An interrupted request shifted every later response

- **Found by:** independent tester (a model), clients.
- **Symptom:** After Ctrl-C in `send_message`, an oversized send returned success and a stored one
  raised `RequestRefusedError`.
- **Cause:** The connection was closed only at its own timeout, so the unread response answered the
  next request.
- **Fix:** Any request that ends without its response closes the connection.
- **Test:** `test_interrupted_request_does_not_answer_the_next_one` in
  `tests/live/test_write_outcomes.py`.
