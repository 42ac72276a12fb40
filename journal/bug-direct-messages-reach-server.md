# Every user of a TAK server or broker could read the node's direct messages

- **Found by:** a model that read the docs, which only warned of it.
- **Symptom:** A direct message is encrypted for one radio. With default settings, its gateway broadcast the text in All Chat Rooms, or left it retained on the broker.
- **Cause:** Both gateways forwarded the whole inbox.
- **Fix:** Their shared reader replaces the text with a notice, unless `--forward-direct-messages` is given. The MQTT gateway's next start overwrites the retained texts.
- **Rejected:** Dropping the entry. Its sender reads "delivered", and nobody would learn of an urgent one. The sender, flags and position are readable by every radio anyway.
- **Cost:** A dedicated node needs the option, also for a radio's direct reply to a TAK user. The notice has the message's ID, and ATAK updates a chat whose ID it has (`ChatDatabase.addChat`, read but not run). So a start without the option
  replaces the direct texts among the newest 500 entries on its users' devices, and a start with it brings them back.
- **Test:** `tests/gateways/test_bridge_direct_messages.py`.
