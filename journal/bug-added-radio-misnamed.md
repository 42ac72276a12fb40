# A call for help from an added radio came from "address-4"

- **Found by:** two model testers.
- **Symptom:** Subscribers and gateways kept that name, and a reply to it was refused.
- **Cause:** The message overtook the radio's identity, and the node API named senders from the manifest of the launch.
- **Fix:** The API rereads the manifest for an unknown address or name, and the launcher sends it to the other machines before the radio boots.
  A relay sends a walk-in's identity with its urgent message if both fit, about 45 bytes. `address-N` is a valid recipient.
- **Rejected:** Holding the message until the name arrives. That delays a call for help, and hides it if its sender dies first.
- **Open:** A node on a serial modem has no later manifest. It can still stream a routine message under the placeholder, or an urgent one that it hears from
  the radio itself. Attaching the identity to every message would double its size. `test_routine_message_of_an_unknown_radio_brings_its_name` is expected to fail.
- **Tests:** `test_added_radio_is_named_and_answered_before_its_entry_arrives` in `tests/live/test_roster.py`, and
  `test_call_of_an_unknown_radio_brings_its_name` in `tests/field_faults/test_roster.py`.
