# A change through a restored node undid earlier changes

- **Found by:** two model testers.
- **Symptom:** A rename put the radio back on its provisioned channels. A change of channels deleted its names, which another radio could then get.
- **Cause:** The node filled the other fields from its old disk, and stamped the whole entry with the present time.
- **Fix:** [Versions merge](merged-roster-changes.md) by field. `administrator.json`, now of format 2, records the names.
- **A model tester then found** that a cut-off node gave an added radio's name to another. The file records those names too, and the node rereads the manifest.
- **Tests:** `test_change_through_an_old_disk_keeps_the_changes_that_it_lacks` in `tests/field_faults/test_roster.py`, and
  `test_name_is_not_given_again_through_a_restored_node` in `tests/live/test_restored_roster.py`.
