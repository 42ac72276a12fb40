# After a kill on a full disk, all MQTT requests but the first went out twice

- **Found by:** a model tester of the fix in `bug-mqtt-request-sent-twice.md`, whose test had only one request.
- **Symptom:** The recipient read "Hold, Move, Evacuate, Move, Evacuate".
- **Cause:** Each delivery renewed the salt. On the full disk all three IDs derived from one stored salt. After the restart the first redelivery
  stored a new one, so the others got new idempotency keys.
- **Fix:** The salt changes only when a delivery is removed, which follows a round trip and so all redeliveries. Until the new salt is stored, an equal
  publication with a reused packet identifier derives its ID from its predecessor's.
- **Rejected:** Keeping the salt of the start for redeliveries. A second kill between two redeliveries would lose it.
- **Test:** `test_each_request_of_a_full_disk_keeps_its_key_across_kills`. `test_equal_publication_after_a_removal_gets_a_new_id` guards the opposite case.
