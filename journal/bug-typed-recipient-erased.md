# An arriving message erased a recipient that had just been typed

- **Found by:** CI, on a loaded machine.
- **Symptom:** A direct message arrived between the typing of "#all" and that of the text. The text
  then had no recipient, and Reply addressed it to that message's sender.
- **Cause:** The [guard against a stale recipient](bug-page-misdirects-answer.md) took the form as
  unused once the focus had moved to the empty text.
- **Fix:** A recipient that was typed since the last send stays while the text has the focus.
- **Test:** `test_direct_message_keeps_a_recipient_that_was_just_typed` in
  `tests/gateways/test_web_messages.py`.
