# On a replacement machine, `inbox --after` skipped entries

**Found by:** an independent tester (a model), clients.

**Symptom:** Another machine took a share, with a node's backup. `inbox --after 2` exited with 0 and
printed nothing, although a new message had that cursor.

**Cause:** The [watermark](bug-cursor-alone-skips-entries.md) stayed on the lost machine, and a new
directory looked like the share's first one.

**Fix:** The launcher records that a share has had a host. A later host with a new directory sets
`restored_cursor` to 0 for its nodes, with or without a backup, so the commands refuse a cursor alone.

**Options:** Refusing for any database with an unknown `inbox_id` would miss empty databases, and would
also refuse after the second restore of one backup, where the watermark is exact.

**Cost:** That machine needs `--after-received-at` for good. A share is recorded only once a host has
joined it since the upgrade.

**Test:** `test_only_a_replacement_host_refuses_a_cursor_alone` in tests/live/test_reconnection.py.
