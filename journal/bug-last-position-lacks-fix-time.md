# A stopped radio's last position was exported without its fix time

- **Found by:** independent tester (a model), clients.
- **Symptom:** `fix_time` was null for 12 of 14 radios that moved and stopped between two polls.
- **Cause:** The gateway discarded streamed ages, because it cannot tell when the node computed them.
- **Fix:** The age [counts from the last poll](bug-log-drops-streamed-position.md) that showed an
  older version. A second tester (a model) showed that there may be none, so the last poll but one
  after which the stream was empty counts too. The time stays unknown if the node gives no age.
- **Test:** `test_log_has_cells_that_arrive_with_the_gone_report` and
  `test_position_that_no_poll_has_shown_keeps_its_fix_time` in `tests/gateways/test_web_server.py`.
