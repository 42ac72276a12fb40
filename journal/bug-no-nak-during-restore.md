# A Meshtastic text that was sent during a restore got no reply

- **Found by:** independent tester (a model), clients.
- **Symptom:** While the data directory had no `mesh.json`, a text was dropped without a NAK.
- **Cause:** The missing manifest raised a plain `InputError`, which closed the connection.
- **Fix:** For both gateways, every failure to reach the node is an `UnavailableError`. The client
  gets NAK `NO_INTERFACE`.
- **Test:** `test_text_during_a_restore_of_the_data_directory_gets_nak` in
  `tests/gateways/test_meshtastic_session.py`.
