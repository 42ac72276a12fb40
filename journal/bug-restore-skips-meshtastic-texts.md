# A restore under a running Meshtastic gateway skipped texts

- **Found by:** a reviewer (a model), by reading; shown by an independent tester (a model), clients.
- **Symptom:** After a restore of the whole data directory, two of three new texts reached no
  client.
- **Cause:** The first position had no `received_at`, which alone detects such a restore. The
  restore could also remove the state file, so the next gateway acted as the first.
- **Fix:** The first position has `received_at`, and a stored one without it is completed at the
  start. The gateway writes a missing state file again once its node is back.
- **Test:** `test_restore_before_the_first_read_skips_nothing` in
  `tests/gateways/test_meshtastic_backlog.py`.
