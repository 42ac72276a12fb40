# A copy of a running node booted without confirmed messages

**Found by:** an independent tester (a model), backups.

**Symptom:** Of 30 slow `tar` archives of a running node, 7 were corrupt and 2 booted without a
message that was confirmed before the copy. The manual gave no backup procedure.

**Cause:** A checkpoint during the copy pairs the database with a log of another generation. Each
row's checksum still matches.

**Fix:** Each commit stores the sum of all row checksums, which a mix of commits does not match, and
`commit-count` reveals a state from before the copy. Detection alone was the first attempt, and set
aside 22 of 30 copies. So a live node also appends each commit to `recovery-log`, which starts with
all rows and is compacted by a rename. Any reader gets a prefix of one generation. An inconsistent
or damaged database is set aside and rebuilt from it.

**Options and cost:** No format that is updated in place survives a slow copy. SQLite without
checkpoints needs a new pair of files now and then, which a copy in progress misses. Renaming a
full copy into place costs the whole database at each commit. With the log, a commit of one record
takes 0.70 to 0.71 ms instead of 0.61 to 0.67 ms, and a compaction of 1,000 records 3.5 ms (two
runs each on a shared machine). The file takes up to twice the size of the rows, or 64 KiB.

The log is not synced, which would be a third fsync for each commit. If a power loss also damages the
database, the node can therefore boot from an earlier commit, as after a restore, and logs both
counts. The rebuild uses `ADDRESS.tmp`, so within 4 bytes of SQLite's longest path it fails, and
the boot is refused.

**Test:** `tests/storage/test_recovery_log.py`; `test_slow_copy_of_a_running_node_is_a_backup` in
`tests/live/test_backup.py`; `test_copy_of_a_running_node_is_whole_or_set_aside` in
`tests/storage/test_damaged_copies.py`.
