# A second restore before a boot lost the first one's later cells

- **Found by:** a model tester, with random sequences of writes, wipes, backups and restores: 4 of 18 rounds showed an older
  status or SOS. The shortest case restores Tuesday's backup to a spare machine, and then Monday's. With a boot between them, Tuesday's cells stayed.
- **Cause:** only a boot gave the cell mirror a restored database's cells. The repair of a mirror skipped such a
  database, on the assumption that it is never later than the mirror.
- **Fix:** a restore first merges the cells of a restored database that has not booted into the mirror, by the rule of a boot.
- **Cost:** such a database is read once more.
- **Test:** `test_second_restore_before_a_boot_keeps_the_later_own_cells`.
