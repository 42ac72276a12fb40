# A dropped connection during `--ack` lost the ACK

- **Found by:** independent tester (a model), clients.
- **Symptom:** After a tunnel dropped its connection, the CLI reconnected and timed out, although the
  message was delivered.
- **Cause:** Waiting packets were [kept across a restart](bug-reconnected-ack-consumes-texts.md) of
  the gateway, but discarded at the end of a connection.
- **Fix:** Each client that connects within 30 s of that end takes them over.
- **A bug of the first fix:** Frequent short commands passed each other's packets on for ever, and,
  as a tester (a model) found, then labelled no text. A packet now prevents no label and keeps its deadline, so a
  second drop after 30 s loses the ACK: `test_short_commands_do_not_accumulate_packets`.
- **Cost:** A client can get the ACK of another's packet, with an ID that it does not know.
- **Test:** `test_client_gets_its_acknowledgement_after_a_dropped_connection` in
  `tests/gateways/test_meshtastic_backlog.py`.
