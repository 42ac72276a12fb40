# The page hid an unconfirmed order, or sent it twice

- **Found by:** independent tester (a model), in a browser.
- **Symptom:** An order to a new recipient vanished when another conversation was opened. Adding a
  space dropped its warning and its idempotency key. A second tab erased the first's draft.
- **Cause:** An unconfirmed request was visible only while the form equalled it. All tabs overwrote
  the same stored values from their own memory.
- **Fix:** Unconfirmed requests are listed above the form, with Retry and Discard, and the menu
  lists each radio with a draft. Whitespace does not make a new message. Each tab stores its own
  form, and the lists are shared.
- **Options:** With a shared list alone, one tab could confirm a request before the other had
  cleared its form, which would then send it again. The form therefore keeps its own request.
- **Test:** `test_unconfirmed_message_stays_listed_until_it_is_sent_or_discarded`,
  `test_draft_for_a_new_recipient_is_in_the_menu`,
  `test_edit_after_a_lost_response_keeps_the_warning_and_the_key`,
  `test_tabs_keep_their_own_drafts_and_share_unconfirmed_messages` in
  `tests/gateways/test_web_messages.py`.
