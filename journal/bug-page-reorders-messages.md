# The page reordered one sender's messages

- **Found by:** independent tester (a model), clients.
- **Symptom:** "cancel that" stood above the order that it cancelled, after a step of the clock or a
  wipe of the page's node.
- **Cause:** The page sorted by arrival time, and a message that was delivered again got a new one.
- **Fix:** Each entry gets a sort key that never decreases along the inbox, and keeps it.
- **Test:** `test_order_survives_a_clock_step_and_a_replaced_disk` in
  `tests/gateways/test_web_messages.py`.
