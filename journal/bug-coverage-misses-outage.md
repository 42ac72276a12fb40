# `coverage` missed a 13-minute outage in a long day

**Found by:** a tester (a model).

**Symptom:** A radio that was cut off for 13 minutes of 24 hours had a `disconnected_share` of 0.

**Cause:** At most 91 times were sampled, whatever the duration.

**Fix:** The samples are at most 60 s apart. Times without movement are evaluated once and weighted, and
totals replace the stored samples, so memory does not grow with the duration.

**Cost:** Time grows with the time for which any node moves. Scenarios up to 90 minutes have the same
samples as before. An outage under a minute can still go unseen.

**Tests:** `test_short_outage_in_a_week_is_found`.
