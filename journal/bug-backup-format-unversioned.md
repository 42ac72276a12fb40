# 0.5.0 restored a backup that its nodes could not read

- **Found by:** a model tester, who went back to 0.5.0 and restored a backup of 0.6.0. `restore` exited with 0 and
  replaced the intact databases, and then no node booted: "record_format_version=8".
- **Cause:** the archive still had format 1, although it had gained records of format 8, cell mirrors, revocations and
  `administrator.json`. 0.5.0 ignores the last three.
- **Fix:** backups have format 2, which 0.5.0 refuses before it changes anything. Format 1 is still read.
- **Cost:** 0.5.0 also refuses a backup that 0.6.0 makes of a directory that is not yet upgraded.
- **Test:** `test_backup_has_format_2_and_a_restore_also_reads_format_1`.
