# An answer went to the earlier radio if To had the focus

- **Found by:** independent tester (a model), clients.
- **Symptom:** After a message was sent with Enter in To, the answer to another radio's question went
  to the first recipient.
- **Cause:** The [guard against a stale recipient](bug-page-misdirects-answer.md) took the focus in To
  as use of the form, even if nothing had been typed there since the send.
- **Fix:** In either field, the focus keeps only a recipient that was typed since the last send.
- **Test:** `test_question_clears_a_recipient_that_has_the_focus_since_the_last_send` in
  `tests/gateways/test_web_messages.py`.
