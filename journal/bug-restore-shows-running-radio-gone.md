# After a restore, the page called a running radio gone

- **Found by:** independent tester (a model), clients.
- **Symptom:** The backup was made while a radio was off. The radio started, and the page's node was restored out of range.
  The roll call read "Gone, heard 36 s ago", and the exports `gone`.
- **Cause:** The node loaded the backup's gone report, and the log took its state in spite of its own later evidence.
- **Fix:** A report from the disk has no age. If the gateway has seen the radio alive, and no gone report since, the log has it as
  `catching_up` until 15 minutes after it was last heard, or until a report with an age.
- **Limit:** A gateway that started after the restore believes the node, since the radio may have shut down while none ran.
- **Regression, found by a tester of the fix:** A plain restart also loses the age, so a report that no poll had seen counted as
  a backup's. A report in the stream, and a boot that the gateway missed, now make it believe the node:
  `tests/gateways/test_web_stored_gone_report.py`.
- **Cost:** If the node is killed between making a gone report and streaming it, and then hears no other, the page shows the
  report up to 15 minutes late.
- **Test:** `test_gone_report_from_a_backup_does_not_apply_to_a_radio_heard_since` in `tests/gateways/test_web_log_recovery.py`.
