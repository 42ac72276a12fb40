# A retry after a wipe repeated a message without the warning

- **Found by:** independent tester (a model), clients.
- **Symptom:** An order that was first tried before the gateway had reached its node kept the advice
  "A retry never sends it twice" after a wipe, and was delivered twice.
- **Cause:** The stored request had an empty `inbox_id`, which no later attempt filled in.
- **Fix:** The page stores the node's `inbox_id` before any attempt can reach the node. If it has
  none, it first asks for it.
- **Test:** `test_wipe_is_noticed_for_a_message_from_before_the_node_was_reached` in
  `tests/gateways/test_web_messages.py`.
