# The page rounded ages down

**Found by:** an independent tester (a model), clients.

**Symptom:** 111 s after a radio's death, the page said "Heard 1 min ago". An age is an upper bound.

**Cause:** [The fix for printed delays](bug-delay-rounded-down.md) missed the page's `formatDuration`.

**Fix:** Ages in the list, the details and the map are rounded up. Lower bounds are still rounded down:
"at least", and the duration in the "Cut off" banner.

**Test:** `test_only_a_minimum_age_is_rounded_down` in tests/gateways/test_web_ages.py.
