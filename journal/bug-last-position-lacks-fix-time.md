# A stopped radio's last position was exported without its fix time

- **Found by:** independent tester (a model), clients.
- **Symptom:** `fix_time` was null for 12 of 14 radios that moved and stopped between two polls.
- **Cause:** The gateway discarded streamed ages, because it cannot tell when the node computed them.
- **Fix:** The age [counts from the last poll](bug-log-drops-streamed-position.md) that showed an
  older version. It stays unknown if the node gives none, or no poll showed a position.
- **Test:** `test_log_has_cells_that_arrive_with_the_gone_report` in
  `tests/gateways/test_web_server.py`.
