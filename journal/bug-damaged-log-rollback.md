# A damaged log discarded confirmed writes in silence

**Found by:** an independent tester (a model), operations.

**Symptom:** After a truncation of `store.sqlite3-wal`, or one changed bit in it, the node booted
without three confirmed messages and a status, logged nothing, and overwrote the rest of the log.

**Cause:** SQLite ends recovery at the first bad frame, which looks like a crash before that commit.
Nothing recorded how far the log was committed.

**Fix:** Database format 3 counts its commits, and each commit then syncs that count to the file
`commit-count`. A database with fewer commits is set aside. It is renamed before it is closed,
because closing applies the log and deletes it. The operator is told and keeps the files. The writes
in the damaged part come from the [recovery log](bug-running-copy-inconsistent.md).

**Options and cost:** A checkpoint before confirming a client's write would not cover inbox entries,
for which the node sends receipts. Booting from the intact commits would show old cells as current,
so that is left to the operator. A commit of one record takes 1.0 to 1.2 ms instead of 0.35 to 0.43
ms, and about 50 instead of 18 µs without fsync (two runs each on a shared machine). Earlier
releases refuse format 3.

**Test:** `tests/storage/test_damaged_copies.py`, `test_damaged_log_is_set_aside_unchanged` and
`test_copy_without_its_log_is_set_aside_after_a_checkpoint`.
