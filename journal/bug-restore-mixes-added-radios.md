# A restored radio published another radio's status and SOS

- **Found by:** a model tester. On a spare machine it restored Monday's backup, added `dozer`, and then restored
  Tuesday's, which has `engine` at the same address. Readers showed `engine` with the status and the call of `dozer`.
  If `dozer` had been revoked, `engine` was.
- **Cause:** the cell mirror, the kept revocations and the gateways' records go by address. A restore compared only
  how many radios the backup and the directory had added.
- **Fix:** it compares their names, and refuses before any change. A retired address keeps its `former_name` in
  `mesh.json`, because its mirror and its revocation outlast the radio.
- **Not chosen:** moving the mirror aside. The revocation cannot be dropped too: the key tree's labels go by address, so
  a stolen `dozer` would get each key that `engine` gets.
- **Cost:** such a backup needs a new directory.
- **Test:** `test_backup_is_refused_if_another_radio_has_had_an_added_radios_address`.
