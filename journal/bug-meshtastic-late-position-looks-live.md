# Meshtastic clients got a live position of a dead radio

- **Found by:** a model tester, once subscriptions carried the cells that arrive after a gone report.
- **Symptom:** After a heal, a listener got a position packet, dated now, from a radio that had died 20 minutes before.
- **Cause:** The follower took `late_cells` for the owner's last readable view.
- **Fix:** They are only last known, so the client gets the notice of unverified cells. TAK and MQTT read the node's current view, and were not affected.
- **Test:** `test_late_position_of_a_gone_radio_is_no_position_packet`.
