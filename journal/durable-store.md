# The durable store

## Problem

An acknowledged write must survive a power loss, and a damaged database must never show a reader a
value that its owner did not write. A mesh has up to 1,024 databases on one machine.

## Decisions

**`write` buffers and `sync` commits.** A simulated sync takes 10 ms, and a crash inside it must lose
the same writes on SQLite and on the simulated disk. With the buffer in the shared base class, both
do by construction.

**Write-ahead log, `synchronous = FULL`, exclusive locking.** `NORMAL` does not sync the log at a
commit, so it would lose confirmed writes. The log is checkpointed at 64 pages: at the default of
1,000 pages, 1,000 nodes would hold 4 GB of logs.

**One directory for each database.** Setting a database aside must move its log too. Two renames are
not atomic, and a crash between them leaves an old log beside a new database. One rename of the
directory is.

**A CRC-32 in each row.** `PRAGMA quick_check` verifies the tree, not the values: a database with one
changed word in a record or a message passes it.

## Bit flips

I flipped one random bit in each of 10,000 copies of a database with 100 records and 40 inbox
entries (a tenth of the flips in the first 120 bytes), then opened, read and wrote it.

| Outcome | Integrity check and row checksums | Plus comparing the table definitions |
|---|---|---|
| Contents unchanged | 6,329 | 6,317 |
| Set aside | 3,622 | 3,638 |
| Refused and left alone (format version, or marked read-only) | 45 | 45 |
| Opened, then failed at the first query | 2 | 0 |
| **Opened with an inbox that read as empty** | 2 | 0 |

My guess that checksums were enough was wrong. A flip in the stored `CREATE TABLE` text can still
parse: `INTEGES PRIMARY KEY` makes `cursor` an ordinary column that is null in every row.

SQLite deletes the log of a database file that has zero length, so the store checks for that case
before it connects.

## Only an absent database boots empty

A locked database used to be set aside like a corrupt one. That was wrong: an operator's read-only
`sqlite3` session holds a lock, and the node lost an acknowledged status and a pending message. A lock
now refuses the boot. Looking for the rest of the kind found three silent cases:

| Case | Before | Now |
|---|---|---|
| The file is truncated to 0 bytes | Taken for a new database | Set aside with a warning |
| The file is copied without its log, before the first checkpoint | The same, since the tables are in the log | Set aside with a warning |
| The file is a link to an unmounted disk | A new database at the link's target | Refused |

The first two look exactly like an interrupted creation, so a marker file now exists during creation.
Creating the database elsewhere and renaming it would move the tables into the main file, and a copy
without its log would then open as a valid empty database. After the first checkpoint, the
[commit count](bug-damaged-log-rollback.md) reveals such a copy.
