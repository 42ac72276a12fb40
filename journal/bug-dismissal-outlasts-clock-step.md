# After a step of the clock, a dismissed call stayed hidden while its radio was in contact

- **Found by:** a model tester, with libfaketime on the page's gateway.
- **Symptom:** The coordinator dismissed a stopped radio's call, and the clock was then set back by an hour. The radio returned, and the page raised no alarm.
- **Cause:** A call returns if its radio is heard after `dismissed_at`. The time of the last contact follows a backward step, but a logged time never changes.
- **Fix:** The comparison uses the earliest time that the clock has shown since the dismissal. TAK and MQTT need no change: there, a radio in contact ends a dismissal.
- **Wrong first version:** It kept that time for ever, so correcting the clock reopened the call, as a model tester showed. It now holds only while the clock is before the dismissal:
  `test_dismissal_outlasts_a_clock_that_is_set_back_and_corrected`. A partial correction can still reopen it, which errs toward an alarm.
- **Rejected:** Reopening each dismissal that lies in the future. The page would say "heard again" of a radio that was not.
- **Cost:** None. If the clock goes back, and the radio comes and goes, all while the gateway is stopped, the call returns only at the next contact.
- **Test:** `test_dismissed_emergency_returns_after_the_clock_was_set_back`.
