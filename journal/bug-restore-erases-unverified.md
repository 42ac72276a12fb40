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
- **A session that the log never saw:** A node whose cell mirror shows that it was restored drops the backup's last boot from
  `boot_ids`: `test_boot_ids_omit_the_boot_whose_later_writes_a_restore_lost` in `tests/live/test_restored_cells.py`.
- **Later:** [page-drafts-and-last-values.md](page-drafts-and-last-values.md) replaced this fix, and closed the case of an unnoticed restore.
- **Rejected:** Comparing epochs always. A wiped radio's last status can have a lower epoch than its earlier one.
- **Unchanged:** For the same reason, a restored node's cell of an earlier session is still listed as unverified beside a later
  verified one. The label says that it may be outdated. Within one session, an earlier position is now omitted, as a status was.
- **Test:** `test_only_a_higher_version_replaces_a_logged_last_known_cell` in `tests/gateways/test_unverified_cells.py`.
