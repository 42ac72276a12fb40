# After its node's wipe, the page showed a gone radio as overdue

- **Found by:** independent tester (a model), clients.
- **Symptom:** The page and the exports said so for 15 minutes after the boot.
- **Cause:** The log kept `gone` against the node's `catching_up` only while the node had no
  evidence. A relay then supplied evidence from before the radio's death.
- **Fix:** Only evidence that is newer than the log's, and under 15 minutes old, ends that state.
- **Test:** `test_only_new_evidence_ends_a_logged_gone_state` in `tests/gateways/test_web_server.py`.
