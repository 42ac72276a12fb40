# Exports gave uncertain times as exact

**Found by:** an independent tester (a model), as a lead.

**Symptom:** After a reboot, the page read "at least", but GeoJSON and GPX gave the same times
without a mark.

**Cause:** The encoders ignored the two flags.

**Fix:** GeoJSON has both flags, and the GPX description says "or earlier".

**Cost:** Two more properties per feature.

**Test:** `test_exports_mark_minimum_ages` in tests/gateways/test_web_log_recovery.py.
