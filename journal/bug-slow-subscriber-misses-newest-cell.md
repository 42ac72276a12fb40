# A slow subscriber got an older version in place of the newest

- **Found by:** independent tester (a model), gateways.
- **Symptom:** The newest telemetry write never appeared in a `writes` stream.
- **Cause:** The acknowledgement of an earlier version overwrote the unsent newer write.
- **Fix:** Earlier versions are queued separately, and sent first.
- **Test:** `test_late_acknowledgement_does_not_displace_an_unsent_newer_write` in
  `tests/live/test_api_state.py`.
