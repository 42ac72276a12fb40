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
- **Second regression, found by a tester of the final code:** A shutdown notice from a restarted holder's disk has no age either, so the
  page showed a stopped radio as `catching_up` for 10 minutes. Once a poll has listed the radio as `catching_up`, the node's disk has no
  report, and the log believes the next one. The tester's script then showed it after 10 s. That holds for one boot only: at first it
  outlasted a later restore, which the next tester found.
- **Cost:** If the node is killed between making a gone report and streaming it, and then hears no other, the page shows the
  report up to 15 minutes late. So it does if such a notice arrives before the first poll of a boot.
- **Test:** `test_gone_report_from_a_backup_does_not_apply_to_a_radio_heard_since` in `tests/gateways/test_web_log_recovery.py`.
