# A restored node erased an unverified status from the page's log

- **Found by:** independent tester (a model), clients.
- **Symptom:** The page had a dead radio's "all clear", and its "MAYDAY" as unverified. After the page's node was restored
  from an earlier backup, the page, its log and the exports had only "all clear" and the old position.
- **Cause:** The log stored no version for an unverified value, so any cell that the node listed replaced it.
- **Fix:** The log stores the version, and the node's boot in which it was listed. An earlier cell of the same session never
  replaces it. Nor does one of another session without a higher epoch, if the node's `boot_ids` lack that boot, or if the
  node has booted since and the log saw that session first.
- **Wrong guesses,** both shown by a tester of the fix: That a restored node always lacks that boot; a backup of the running node has it.
  And that any boot may count as a restore; that hid a wiped radio's later status.
- **Limit:** A backup of the running node whose cell is of a session that the log never saw still replaces the value.
- **Rejected:** Comparing epochs always. A wiped radio's last status can have a lower epoch than its earlier one.
- **Unchanged:** For the same reason, a restored node's cell of an earlier session is still listed as unverified beside a later
  verified one. The label says that it may be outdated. Within one session, an earlier position is now omitted, as a status was.
- **Test:** `test_only_a_later_cell_replaces_a_logged_unverified_one` in `tests/gateways/test_unverified_cells.py`.
