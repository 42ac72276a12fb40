# A bad sector stopped a node's boot and each backup

- **Found by:** a model tester, who made reads of `store.sqlite3` return `EIO`. `cellmesh start` and `cellmesh backup`
  failed, although `recovery-log` was intact. With zeros in place of the error, both worked.
- **Cause:** only wrong contents counted as damage. The backup's copy of the files also ended at the first error.
- **Fix:** a read error leads to the rebuild too, and a backup copies an unreadable file as an empty one.
- **Not chosen:** booting empty if the log lacks a commit, as for other damage. The error may pass, as with a loose
  cable, and the database is then whole. The node stays stopped.
- **Limit:** SQLite reports some read errors as corruption, and those can give an empty boot, as before.
- **Tests:** `test_unreadable_database_is_rebuilt`, `test_unreadable_database_stays_if_the_file_lacks_a_commit`.

**Cost.** None is known; it was not measured.
