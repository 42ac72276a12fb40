# An old position report used up a TAK user's only repeat of an alert

- **Found by:** a model tester, with a paused gateway, and in recorded runs behind a slow link, where a user never got 7 and 5 ended calls as alerts.
- **Symptom:** A user reported, and then disconnected. The gateway read that report late, and sent the missed alert to nobody. The user later got only the chat about the call's end.
- **Cause:** [A report](bug-tak-ended-call-never-alarms.md) counted as proof that its user was connected when the gateway answered it.
- **Fix:** A direct chat follows each repeat too. Once a user's client has confirmed any such chat, only its receipts count, and repeats go on until then, at intervals that double from 60 s.
  For every client, a report counts only for the alerts whose pong preceded it. The tester's script lost 5 of 5 alerts before, and none now.
- **Rejected:** Judging a report by its time, since users' clocks differ. Repeating until a receipt for all clients: one without receipts would alarm at every report, for ever.
- **Wrong first version:** It repeated at every report. A model tester's user, whose link was 30 s behind, got one call 9 to 10 times.
- **Cost:** One chat for each repeat. A user who has missed one waits at least a minute for the next. A user whose report arrives between an alert and its pong waits for its next one. The user's record has a new optional field.
- **Still open:** A client that has never sent a receipt still has one repeat, and misses the alert of an ended call if it leaves before that arrives. It gets the chat about the end.
  The gateway reads the same events whether it had left or not.
- **Test:** `tests/gateways/test_tak_missed_alerts.py`. The case without receipts of `test_user_who_leaves_after_each_report_gets_a_missed_alert` is the expected failure.
- **Also open, since the backoff:** A repeat that the user's link loses starts it too. A model tester's confirming user lost its link just after one report, returned 5 s later and stayed for 45 s.
  It got the chat about the call's end, but no alert. The alert follows its first report after the minute.
  No fix was tried for lack of time. Without a receipt, the gateway reads the same reports as from a user whose link is 30 s behind, and a shorter interval would alarm that one repeatedly.
  The expected failure is `test_user_who_returns_after_a_lost_repeat_gets_the_alert_at_its_next_report`.
