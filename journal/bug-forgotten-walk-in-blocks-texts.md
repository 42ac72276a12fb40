# A text of a forgotten walk-in blocked a Meshtastic client's later texts

- **Found by:** independent tester (a model), clients.
- **Symptom:** If the node no longer listed a sender that it had listed earlier in the connection,
  neither that text nor any later one was forwarded. It was shown with a stub node.
- **Cause:** The gateway reads the sender's view for each text. The refusal ended the subscription,
  which resumed at the same text.
- **Fix:** Such a sender is reported without cells or a time.
- **Test:** `test_text_of_a_walk_in_that_the_node_has_forgotten_is_forwarded` in
  `tests/gateways/test_meshtastic_session.py`.
