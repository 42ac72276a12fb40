# A client that sent a setting after 5 s consumed texts

- **Found by:** independent tester (a model), clients.
- **Symptom:** A program that waited 6 s, set its position and closed consumed the unread texts.
- **Cause:** The setting's own frame counted as evidence of a read, and nothing withdrew it.
- **Fix:** Each packet and reply withdraws the connection's earlier evidence. A consumed text is also
  [no longer withheld](bug-slow-command-consumes-texts.md).
- **Test:** `test_client_that_leaves_just_after_a_late_setting_consumes_nothing` in
  `tests/gateways/test_meshtastic_backlog.py`.
