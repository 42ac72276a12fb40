# A draft with a mistyped recipient vanished

- **Found by:** independent tester (a model), clients.
- **Symptom:** An order to "alic" was refused. Once alice's conversation was opened, the text could
  not be reached again.
- **Cause:** The draft was stored under a recipient that no conversation selects.
- **Fix:** Such a text moves to the opened conversation, as one without a recipient does. An
  unconfirmed message keeps its recipient, and stays listed.
- **Test:** `test_draft_for_an_unknown_recipient_moves_to_the_opened_conversation` in
  `tests/gateways/test_web_messages.py`.
