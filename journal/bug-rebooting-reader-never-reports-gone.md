# A reader that rebooted every two minutes never reported a dead radio gone

**Found by** a model tester on a live mesh.

**Symptom.** After 30 minutes the dead radio was still `catching_up`.

**Cause.** A reader stored an owner's silence only once it exceeded the catch-up time, and after each boot waited a catch-up time again.

**Fix.** After a restart, the silence of each owner without evidence is stored from the first review on. The wait after a boot is a minute
more than the time since the disk's last sync, by the mesh clock, and at most the catch-up time. An old disk therefore still gets all of it.

**Wrong guess.** That only owners with a held cell need a stored silence. The script's radio died before its first fix.

**Still open.** The time for which a reader was off does not count, so it answers `catching_up` for up to 15 minutes after its boot.
We tried to count it: after 15 minutes off by the mesh clock, an owner without evidence was gone one catch-up time after the boot. That passes the expected failure. But a reader that was rolled back by 1,000 s looks the same,
and one that then booted out of range reported two running nodes gone, one of them 137 s after it had heard it. `catching_up` is the right answer until a neighbour can say that it has itself waited 15 minutes, which no frame says.

**Test.** `test_boots_shorter_than_the_catch_up_time_count_toward_the_timeout`.

**Also open: a rollback that the reader cannot notice** (fault search, 2003214). The old disk continues its stored silence, although the lost one had heard the owner since, so the report comes up to 10 minutes early.
We tried to restart the silences at the reader's own `LOSS`, but no node held a write of the lost disk, so it never published one. Not storing silences would bring the first bug back.
Test: `test_rolled_back_reader_reports_no_owner_that_its_lost_disk_had_heard`.
