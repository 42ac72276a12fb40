# A restart of the Meshtastic gateway alarmed again for each ended call

- **Found by:** a model tester of the fixes. It was a regression from `bug-gateways-merge-calls.md`.
- **Symptom:** A phone that had got a call and its clear got an alert with a new packet ID after the restart.
- **Cause:** The alert of an ended call had the packet ID of the call's end, which the phone had seen only as a text.
- **Fix:** A call always has two packets with fixed IDs: its alert, and its end.
- **Rejected:** Changing only the alert's ID. A phone that had seen the call but not its end would drop that packet, and never learn of the end.
- **Cost:** One more text for a call that has ended unseen.
- **Test:** `test_meshtastic_alert_and_end_keep_their_packet_ids_across_a_restart`.
