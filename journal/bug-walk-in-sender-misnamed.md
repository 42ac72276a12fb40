# A walk-in's message was listed under the sender "address-N"

- **Found by:** independent tester (a model), operations.
- **Symptom:** A channel message that arrived before its sender's name kept the placeholder for
  good, so a client that reads by sender missed it.
- **Cause:** The inbox stores the name that the protocol knew at the delivery.
- **Fix:** The node API names each entry's sender from the mesh's manifest, which it already uses
  for recipients. This also corrects stored entries. The protocol learns nothing from it.
- **Test:** `test_sender_whose_name_was_not_heard_has_its_provisioned_name` in
  `tests/live/test_notices.py`.
