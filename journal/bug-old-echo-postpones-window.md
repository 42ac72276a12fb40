# Repeats of an old row kept a radio's last telemetry out of the windows

**Found by** a fault test on other random streams: it failed on 2 of 3.

**Symptom.** The last telemetry of a radio whose reports were lost did not arrive within 120 s.

**Cause.** A radio takes a window once the turns have had room for a row of each owner without its echo. Any row of its own restarted
that count, even the outdated one that an idle relay repeats.

**Fix.** Only an echo of the last report restarts it. No cost was measured.

**Test.** `test_repeats_of_an_earlier_row_do_not_postpone_the_window`.
