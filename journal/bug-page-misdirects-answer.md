# An answer went to the previous sender

- **Found by:** independent tester (a model), in a browser.
- **Symptom:** In "Direct messages", an answer typed under a new question went to the radio of the
  earlier one. An unknown recipient "crew 1" got the suggestion crew02-1.
- **Cause:** The recipient was set only when the conversation was opened. Suggestions compared
  letters, not numbers.
- **Fix:** In "Direct messages" and "All messages", an unused form loses its recipient unless that
  is the newest direct sender. A suggested recipient has the typed numbers.
- **Options:** Switching to the new sender was rejected: it misdirects an answer to the earlier
  question.
- **Test:** `test_question_of_another_radio_clears_the_recipient` in
  `tests/gateways/test_web_messages.py`. `test_suggested_recipient_has_the_typed_number` in
  `tests/live/test_write_outcomes.py`.
