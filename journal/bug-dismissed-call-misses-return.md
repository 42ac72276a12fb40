# A dismissed call stayed hidden although its radio had been heard again

- **Found by:** a model tester, with mosquitto.
- **Symptom:** A radio with a dismissed call came back and left again while the MQTT gateway was stopped. The call did not return. TAK has the same code.
- **Cause:** A dismissal ended only if the gateway saw the radio as `alive`.
- **Fix:** The page's rule: it also ends if the radio was last heard after the dismissal.
- **Limit:** A node that has restarted since the radio left does not know when it heard that radio.
- **Test:** `test_dismissed_call_returns_if_its_radio_was_heard_and_has_left_again`.

**Cost.** None measured. The return is still missed if the node has restarted since.
