# The page labelled a lost message "Pending"

- **Found by:** independent tester (a model), gateways.
- **Symptom:** After the node's disk was wiped, a message that no node had stayed pending.
- **Cause:** The gateway and the browser only added and updated messages.
- **Fix:** An unfinished message that the node no longer lists becomes a "Lost" notice. An open page
  does the same after a restart of the gateway.
- **Cost:** Only memory holds the notice: a reload after the gateway's restart no longer lists the
  message.
- **Test:** `test_messages_that_the_node_has_lost_are_marked` in
  `tests/gateways/test_web_server.py`.
  `test_open_page_marks_a_message_that_was_lost_while_no_gateway_ran` in
  `tests/gateways/test_web_messages.py`.
- **Open:** `test_lost_message_is_listed_after_a_restart_of_the_gateway` is an expected failure.
