# `meshtastic --remove-position --dest OWN_ID` got no reply

- **Found by:** independent tester (a model), clients.
- **Symptom:** The position was released, but the CLI waited until its timeout.
- **Cause:** The gateway acknowledged only packets that cause a write.
- **Fix:** A command without a write is acknowledged at once.
- **Test:** `test_removal_of_the_fixed_position_is_acknowledged` in
  `tests/gateways/test_meshtastic_session.py`.
