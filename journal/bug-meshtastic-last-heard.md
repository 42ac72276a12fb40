# Texts made a Meshtastic client show a gone radio as just heard

- **Found by:** independent testers (models), gateways and clients.
- **Symptom:** After an expiry notice, a radio that had been dead for 15 minutes read "6 secs ago".
  So did the sender of an old text after the node's restart.
- **Cause:** Clients store a text's `rx_time` as `lastHeard`. No node entry followed an expiry
  notice, and an entry cannot erase the value.
- **Fix:** A node entry follows every text. If the node does not know the time, a `NODEINFO_APP`
  packet sets it to the text's send time, or erases it.
- **Test:** `test_expiry_notice_does_not_make_its_recipient_heard`,
  `test_old_text_of_an_unheard_node_dates_it_to_the_send_time` in
  `tests/gateways/test_meshtastic_session.py`.
