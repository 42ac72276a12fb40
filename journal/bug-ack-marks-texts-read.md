# Commands that waited for a reply consumed unread texts

- **Found by:** independent tester (a model), gateways.
- **Symptom:** `--sendtext --ack` that ended with a NAK, `--setlat --ack`, `--set-owner --ack` and a
  refused `--request-position` consumed texts that they never print. A client whose message was lost
  with the node's disk got no reply.
- **Cause:** Only an ACK renewed the 5 s deadline. After a setting, the CLI ignores the reply and
  stays until its timeout.
- **Fix:** Every packet and reply renews the deadline. A lost or superseded write gets a NAK. A
  client consumes nothing once it has sent a packet other than a text.
- **Cost:** A program that sends a setting and then listens leaves its texts for the next client.
- **Test:** `test_client_that_waited_for_a_nak_consumes_nothing`,
  `test_client_consumes_nothing_after_a_setting` in `tests/gateways/test_meshtastic_backlog.py`.
  `test_message_that_the_node_has_lost_gets_nak` in `tests/gateways/test_meshtastic_session.py`.
