# Five smaller faults of the page

- **Found by:** independent tester (a model), in a browser.
- **Symptom:** (1) "No messages yet." while the node was down. (2) Keyboard scrolling marked nothing
  read. (3) A gateway restarted while a `--speed 3` mesh was down showed a third of each age. (4) A
  rebooted radio read "Gone, Heard 1 min ago". (5) "repeater 5" found nothing.
- **Cause:** (1) The page could not tell an empty inbox from an unread one. (2) Only wheel and touch
  events counted. (3) The speed was not stored. (4) The node calls an owner gone until it has its
  cells. (5) The kind and the number are in different fields.
- **Fix:** (1) Each response says whether the list is complete. (2) Keys and the scroll bar count.
  (3) The log has a `settings` table, which earlier releases ignore. (4) The gateway's fix was
  [undone](bug-stopped-radio-shown-catching-up.md). (5)
  The kind is matched with the name's number.
- **Test:** `test_page_does_not_claim_an_empty_inbox_while_node_is_down`,
  `test_keyboard_scrolling_marks_messages_read` in `tests/gateways/test_web_messages.py`.
  `test_speed_is_kept_while_node_is_down` in
  `tests/gateways/test_web_server.py`. `test_search_compares_numbers_and_finds_states` in
  `tests/gateways/test_web_page.py`.
