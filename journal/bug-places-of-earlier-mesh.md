# A new mesh showed the places of the one before it

- **Found by:** a model tester.
- **Symptom:** A gateway that was still running wrote its place log into the data directory of a new mesh.
- **Cause:** The log is written again whenever its file is missing, for a restore. A failed write also counted as done.
- **Fix:** The place log and the TAK and MQTT store are written only while the directory holds their mesh, and a failed write is retried.
- **Test:** `test_failed_or_withheld_write_is_made_later`.
