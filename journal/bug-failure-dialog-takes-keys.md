# The notice of a failed SOS took the keys of a typing user

- **Found by:** a model tester, in a browser.
- **Symptom:** A "Clear SOS" failed while its user was writing a message. The next space closed the notice unread. The dialog of a failed SOS likewise took the message as its text.
- **Cause:** Both open up to 15 s after the click, and a modal dialog takes the focus.
- **Fix:** If a field has the focus, such a dialog opens without being modal, and stays until it is answered.
- **Rejected:** Ignoring keys for a second. A user who looks at the keyboard types on for longer, and loses that text.
- **Cost:** Escape does not close that dialog.
- **Test:** `test_failure_of_an_sos_write_does_not_take_the_keys_of_a_typing_user`.
