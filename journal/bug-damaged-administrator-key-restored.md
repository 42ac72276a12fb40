# A restore replaced the administrator's key with a damaged one

- **Found by:** a model tester, which changed one character of the key in `administrator.json`. `backup` exited with 0, `restore` put that key
  over the intact one, and `roster revoke` was then refused.
- **Cause:** `backup` verified `keys.json`, but copied this file unread.
- **Fix:** `backup` and `restore` compare its key with the mesh's public key. `backup` refuses, and `restore` omits the file and says so.
- **A first version** refused the restore too. Another model tester showed that this made all sound databases in such a backup of 0.5.0 unreachable.
- **A second version** only omitted it. A third tester showed that a new directory then forgot the revoked addresses, as with any backup of 0.5.0, and that an equally damaged file stayed in place.
  The restore now derives the key from the mesh's keys, and takes the revoked addresses from the databases (`test_restore_of_a_backup_without_the_administrators_file_lists_its_revocations`).
- **Cost:** a damaged file stops backups until it is deleted. `cellmesh up` then writes it again, without its names and revocations.
- **Test:** `test_damaged_administrator_key_is_neither_backed_up_nor_restored`.
