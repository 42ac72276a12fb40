# A revocation split a connected mesh, or kept a returning crew out

- **Found by:** model testers.
- **Symptom:** False gone reports, and calls for help that took 20 to 40 minutes: at a duty cycle of 1%, after many revocations in a canyon, and for a crew that had been off.
- **Cause:** The key changed before the record had spread, and announcements were rare and collided at a fixed phase.
- **Fix and cost:** [key-announcements.md](key-announcements.md).
- **Tests:** `tests/field_faults/test_key_changes.py`.
