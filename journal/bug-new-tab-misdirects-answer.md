# A new tab showed one conversation and addressed another radio

- **Found by:** independent tester (a model), clients.
- **Symptom:** A new tab opened on bob's conversation, and the answer typed there went to alice.
- **Cause:** A new tab took the conversation and the draft that were written last, each of which
  could be from a different tab.
- **Fix:** A tab that writes one of its own values writes them all.
- **Options:** Addressing the form to the conversation at each load would move a draft that was
  written for a typed recipient out of sight.
- **Test:** `test_new_tab_takes_its_conversation_and_draft_from_one_tab` in
  `tests/gateways/test_web_messages.py`.
