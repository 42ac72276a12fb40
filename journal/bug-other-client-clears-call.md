# Any client of the server could end a radio's call for the others

- **Found by:** a model tester.
- **Symptom:** An MQTT client cleared the retained `nodes/alice/emergency`. It stayed clear, with `status` at `online` and the radio in contact.
  A TAK client's cancellation under the alert's UID hid the alert until the next refresh, up to 60 s.
- **Cause:** The MQTT gateway read its topics only when it connected. The TAK gateway undid a change of a place, but not of an alert.
- **Fix:** The MQTT gateway stays subscribed to the topics of calls, without its own publications, and publishes a cleared one again. The TAK gateway answers a
  cancellation or deletion of an active call with its alert. ATAK's own button removes an alert only locally (`EmergencyAlertReceiver`), so that case needs another client.
- **Rejected:** Undoing every foreign publication. Two gateways with one prefix would overwrite each other without end, and a consumer may clear `inbox/ID` on purpose.
  A forged payload is a matter for the broker's access rules.
- **Cost:** One more subscription and round trip for each MQTT connection. Subscribers see the clear for one round trip.
- **Test:** `tests/gateways/test_foreign_clears.py`.
