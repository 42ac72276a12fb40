# A backup or restore lost data, or failed on valid input

- **Found by:** model testers.
- **Tests:** `tests/live/test_restored_roster.py`, and with a real log of 2.2 GB the slow `tests/live/test_large_backup.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A backup from before a node's first boot erased its later emergency. | The empty boot drew a new database id, and so ignored the cell mirror. | The restore marks the empty directory, and that boot takes the mirror's id. |
| The backup's incident log was omitted, if the directory had an older or damaged one. | Any existing gateway file was taken to be later. | It stays only if it is intact and was modified after the backup, or its gateway runs. A restored file gets the backup's time. |
| Damaged keys were backed up, and restored over intact ones. | Only databases were verified. | Both commands load the keys, the scenario and the mesh time. |
| No backup was possible with a log of over 2 GiB. | It was serialized in memory. | It is copied to a file beside the backup, and streamed. |
| A restore failed at the greatest documented path length. | SQLite opened the longer staged path. | It opens a copy in the temporary directory. |
