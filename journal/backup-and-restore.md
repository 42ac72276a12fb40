# Backup and restore commands

**Problem.** A backup was `cp -a`, and a node had to guess from file times and side files whether it had been restored.
The guesses were wrong in both directions ([cursors](inbox-identity.md)). A whole mesh had to be stopped for its backup.

## Reading a running node

| Option | Result |
|---|---|
| Open its database from the command | The node's exclusive lock forbids it. That lock also keeps other programs from changing the database. Rejected. |
| The node writes to a path in the request | Any client could make it overwrite a file. Rejected. |
| The node runs SQLite's backup API into memory, and returns the bytes | **Built.** It blocks the node meanwhile: the request takes 0.4 s for 100,000 inbox entries (32 MB). |
| Copy the files, and open the copy | Needs no answer from the node. **Built** for a node that is stopped, is silent for 1 s, or runs an earlier release. A copy without every counted commit is refused. |

## The file

A directory of databases can lose a member unnoticed, so the backup is one ZIP archive that lists its members, and appears by a rename.

The nodes are read one after another, so a backup of a running mesh is no single instant. The scenario's checkpoint is read first. Read last,
it would pass scripted messages that their senders' copies lack. Read first, it plays some again, so a node now drops every scripted write that it has stored.

## The restore

The data directory may be a mount point, and gateways may run in it, so it is not swapped by one rename. The restore stages and verifies
everything, sets the marker `restoring`, and moves the old files to `replaced-N`. A test kills it at each rename.

## What stayed

| File | Why |
|---|---|
| `recovery-log` | It guesses nothing. It rebuilds a damaged database without loss, and users' copies of running nodes open only through it. |
| `ADDRESS.cell-mirror` | `restore` could take the later own cells from the database that it replaces, but not if that one is lost or was replaced with `cp`. The audit and the tests of restored cells do both. `restore` leaves the file in place, which now also covers a whole mesh. |
| `ADDRESS.inbox-checkpoint` | It changes `inbox_id` [after a restore with `cp`](inbox-identity.md). |
| `ADDRESS.inbox-watermark` | It no longer changes. An upgrade takes the reused cursors from it, and it [identifies backups that name no mesh](bug-foreign-backup.md). |

**Wrong guess:** that a clock ahead of the inbox makes a cursor unique. The test with a stopped clock gave a wiped disk the same first cursor.
A clock now counts only if it advances during the allocation.

## Time

Wall time of the command with Python's start-up, three runs each, seconds after the first boot. The mesh and the command shared
three cores of a loaded AMD EPYC, and `millbrook` ran at speed 0.1.

| Mesh | `backup`, running | `backup`, stopped | `restore` | File |
|---|---|---|---|---|
| `crew`, 32 nodes | 0.7 to 0.8 s | 0.7 to 0.9 s | 0.6 s | 47 kB |
| `millbrook`, 640 nodes | 3.9 to 4.5 s | 2.9 to 3.4 s | 2.7 to 3.0 s | 857 kB |
| One node with 100,000 entries, one run, on any core | 1.9 s | | 1.0 s | |

Resuming at a cursor of that inbox takes 0.8 ms.
