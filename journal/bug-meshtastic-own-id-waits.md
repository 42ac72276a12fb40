# `meshtastic --set-owner --dest OWN_ID` waited and wrote nothing

- **Found by:** an independent tester (a model).
- **Symptom:** The CLI waited until its timeout.
- **Cause:** With `--dest`, the library waits for the response to its session key request. The
  gateway ignored that request.
- **Fix:** It answers with an empty `sessionkey` configuration.
- **Test:** `test_setting_for_own_node_id_is_written_and_acknowledged` in
  `tests/gateways/test_meshtastic_cli.py`.
