# An old shutdown notice marked a running node as gone

**Found by** an independent tester (a model), client record: a wiped and restarted repeater was gone for 50 s. That run was not traced;
this cause was found by reading.

**Cause.** A notice loses its age when its holder restarts. A reader that still held the ended session then reported the owner gone at
once, although it had just heard it in a session that it did not hold yet.

**Fix.** Such a notice takes effect 80 s after the owner's last evidence, which is still within 120 s of a real shutdown.

**Cost.** The report can come up to 80 s later.

**Test.** `test_notice_without_an_age_waits_if_its_owner_was_just_heard` in tests/protocol/test_cell_restarts.py.
