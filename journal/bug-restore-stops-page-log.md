# A restore under a running web gateway stopped its log

- **Found by:** independent tester (a model), clients.
- **Symptom:** Every later write failed, or skipped the rows that the backup lacked.
- **Cause:** The table was created only at the start, and rows were compared with a copy in memory.
- **Fix:** Each write creates what is missing and compares with the file's rows.
- **Cost:** The table is read at each poll.
- **Test:** `test_log_is_written_whole_after_its_directory_is_replaced` in
  `tests/gateways/test_web_server.py`.
