# A revoked radio reads and forges until the key changes (open)

- **Found by:** the design of revocations.
- **Symptom:** For 300 s a stolen radio with other firmware reads frames and forges others' records, and for longer through nodes that lack the revocation.
- **Cause:** The revocation travels under the old key, and records have no signatures.
- **Tried:** The delay of 0.5.0, down to 120 s in a small mesh, split connected meshes for up to an hour, so it is now [longer](key-announcements.md).
  A change at once would cut each node off as it learns. Announcements then cross a hop in about 25 s, during which calls for help stop there.
- **Test:** `test_revoked_radio_reads_nothing_that_is_sent_after_all_have_the_revocation` in `tests/field_faults/test_roster.py` is expected to fail. It asserts that
  nothing is read after the change.
