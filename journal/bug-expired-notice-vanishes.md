# An Expired notice vanished after a wipe

**Found by:** an independent tester (a model), as a lead.

**Symptom:** After a wipe of the node and a restart of the gateway, the page no longer listed an
expired message.

**Cause:** The gateway stored only unfinished and lost messages.

**Fix:** It stores expired ones too, and lists them as expired.

**Cost:** They share the file's limit of 1,000 entries.

**Test:** `test_expired_message_is_listed_after_a_wipe_and_gateway_restarts` in
tests/gateways/test_web_log_recovery.py.
