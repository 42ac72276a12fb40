# A failed write on the launcher's disk ended every machine

**Found by:** an independent tester (a model), backups.

**Symptom:** `cellmesh host` killed its nodes and exited with status 0. Above speed 1, a merely full
disk was enough.

**Cause:** Every cancellation of the listener sent the message for a deliberate stop. Each renewal
of `wall-clock-lead` created a file.

**Fix:** Only a signal dismisses the hosts. The launcher exits with status 2 and names the file. The
lead is renewed in place.

**Test:** `tests/live/test_reconnection.py`, `test_host_outlives_a_launcher_whose_disk_fails` and
`test_wall_clock_lead_is_renewed_without_a_new_file`.
