# After a reconnection, a radio's earlier call alarmed last, unmarked

- **Found by:** a model tester, in a recorded run with all four gateways under faults.
- **Symptom:** A TAK user who had missed two calls got the present one, then the earlier one. A Meshtastic client that reconnected between a call and
  the log of the earlier ones got those without the [late mark](bug-earlier-call-alarms-last.md).
- **Cause:** The TAK gateway sent the replay, which has the active calls, before the user's missed alerts. The Meshtastic gateway marked a call only
  if the same connection had sent the later one.
- **Fix:** Missed alerts go first. Neither gateway can know what a client had before, so the alert of an ended call now says "That radio has made a
  later call" whenever that is so.
- **Test:** `test_returning_user_gets_its_missed_calls_marked_and_the_present_one_last`, `test_meshtastic_call_says_that_it_is_not_the_newest_after_a_reconnection`.

**Cost.** None is known; it was not measured.
