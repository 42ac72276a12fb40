# A restore left the manifest, the administrator's file and the databases with different rosters

- **Found by:** model testers; the undone revocation was known.
- **Symptom:** A restore undid a revocation, and the next `roster revoke` silently redid it. A radio that was added after the backup kept its database and brought
  the undone changes back. A later backup was refused over an earlier one. After a restore to a new directory, a new radio got a used address, and
  its emergency was shown as another's. That directory also lacked `administrator.json`.
- **Cause:** A restore replaced only the backup's databases, and kept the other two files.
- **Fix:** It takes the backup's manifest and names. The addresses of later radios are retired, in manifest format 2. The revocations of the replaced
  databases go to `revocations.json`, which each node merges at its boot; the restore signs one for a radio that only `administrator.json` lists.
  The launcher gives out no address that the roster has.
- **A model tester then found** two more. A revocation that a restore of 0.5.0 had undone was still in `administrator.json`, so the next revocation redid it.
  The list of a format 1 file now yields to the node's roster, or to the databases. And a damaged `revocations.json` stopped every boot and its backup's restore.
  It now stops only a node's first boot after a restore, for which it may be the only copy.
- **Rejected:** Writing the revocations into the restored databases, which may be of a format that has none.
- **Cost:** A restore also reads each database that it replaces. A mistaken revocation can no longer be undone in place.
- **Tests:** `tests/live/test_restored_roster.py`, on a directory and two backups of 0.5.0.
