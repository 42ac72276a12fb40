# A call for help from an added radio came from "address-4"

- **Found by:** two model testers.
- **Symptom:** Subscribers and gateways kept that name, and a reply to it was refused.
- **Cause:** The message overtook the radio's identity, and the node API named senders from the manifest of the launch.
- **Fix:** The API rereads the manifest for an unknown address or name, and the launcher sends it to the other machines before the radio boots.
  A relay sends a walk-in's identity with its urgent message if both fit, about 45 bytes. `address-N` is a valid recipient.
- **Rejected:** Holding the message until the name arrives. That delays a call for help, and hides it if its sender dies first.
- **Routine messages:** A reader that has missed a message has often missed the identity too. So a relay's answer with a walk-in's channel message has it as well, once in four laps, and not under a duty cycle limit.
  That costs a tenth of the turns while a walk-in's backlog is repaired. Test: `test_routine_message_of_an_unknown_radio_brings_its_name`.
- **Open:** A node on a serial modem has no later manifest. It can still stream a message under the placeholder if it hears it from the radio itself, in a push, or in a further answer.
  Attaching the identity to every message would double its size. `test_message_heard_from_an_unknown_radio_itself_has_its_name` is expected to fail.
- **Tests:** `test_added_radio_is_named_and_answered_before_its_entry_arrives` in `tests/live/test_roster.py`, and
  `test_call_of_an_unknown_radio_brings_its_name` in `tests/field_faults/test_roster.py`.
