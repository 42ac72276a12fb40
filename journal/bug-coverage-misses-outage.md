# `coverage` missed a 13-minute outage in a long day

**Found by:** a tester (a model).

**Symptom:** A radio that was cut off for 13 minutes of 24 hours had a `disconnected_share` of 0.

**Cause:** At most 91 times were sampled, whatever the duration.

**Fix:** The samples are at most 60 s apart. Times without movement are evaluated once and weighted, and
totals replace the stored samples, so memory does not grow with the duration.
`sites` chose from 8 times, and so missed an outage of 6 minutes in 75. It now uses up to 120, each
with its own seed. With moving radios, its choice took 4.0 CPU seconds instead of 1.4 on `jacksboro`, and
0.8 instead of 0.2 on `district` (one run each).

**Cost:** Time grows with the time for which any node moves. Scenarios up to 90 minutes have the same
samples as before. An outage under a minute can still go unseen.

**Tests:** `test_short_outage_in_a_week_is_found`, `test_site_that_ends_an_outage_of_six_minutes_is_chosen`.
