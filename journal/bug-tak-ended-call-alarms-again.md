# A connected TAK user got an ended call's alert again

- **Found by:** a model tester of [the fix for absent users](bug-tak-ended-call-never-alarms.md).
- **Symptom:** A user saw a call and its cancellation. After her next position report, the 911 alert came again.
- **Cause:** Only a report during the call counted as proof that she had it. A stationary ATAK reports every few minutes.
- **Fix:** A direct chat to each known user follows each new alert in the same write. ATAK answers a direct chat with a `b-t-f-d` event whose UID is the
  chat's ID (`GeoChatService.onCotEvent` and `sendStatusMessage` in ATAK-CIV 4.6.0.5), and taky routes that by callsign. The receipt marks the alert as received.
  This was checked against the source, and run with taky and a test client. ATAK itself was not run.
- **Cost:** One chat for each user and call.
- **Still open:** A client that sends no receipts gets the alert twice. The gateway then reads the same events whether or not that user was connected,
  and a repeated alarm is safer than a missed one.
- **Test:** `test_connected_user_gets_no_alert_after_the_end_of_a_call`. Its case without receipts is an expected failure.
