# The page labelled a lost message "Pending"

- **Found by:** independent tester (a model), gateways.
- **Symptom:** After the node's disk was wiped, a message that no node had stayed pending.
- **Cause:** The gateway and the browser only added and updated messages.
- **Fix:** An unfinished message that the node no longer lists becomes a "Lost" notice. An open page
  does the same after a restart of the gateway.
- **Cost:** The gateway stores the unfinished and lost messages, with one synced file write for each
  change, so that a later gateway lists them too. One that was delivered and then wiped while no
  gateway ran is also "Lost". A restore of the whole data directory takes that file back; then only a
  running gateway or an open page knows the message.
- **Test:** `test_messages_that_the_node_has_lost_are_marked` in
  `tests/gateways/test_web_server.py`.
  `test_open_page_marks_a_message_that_was_lost_while_no_gateway_ran` in
  `tests/gateways/test_web_messages.py`.
  `test_lost_message_is_listed_after_a_restart_of_the_gateway` and
  `test_state_of_an_unfinished_message_in_later_gateways` in `tests/gateways/test_web_server.py`.
