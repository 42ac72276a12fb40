# A boot with a wrong clock shifted the page's log for good

**Found by:** an independent tester (a model), as a lead.

**Symptom:** After a boot with the clock years behind, logged times stayed years old when the clock
was corrected.

**Cause:** The log moves its timestamps back with the clock, but kept no record of the step.

**Fix:** Each timestamp stores what reboots subtracted. A forward step, or a later boot, adds back
at most that much. The ages still read "at least".

**Cost:** Two optional fields per record; the format stays at version 1. A step back and forth
within one boot still adds to the ages, because a suspend looks like a forward step.

**Test:** `test_logged_times_return_when_the_clock_is_corrected` in
tests/gateways/test_web_log_recovery.py.
