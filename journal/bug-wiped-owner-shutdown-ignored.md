# A radio that was stopped soon after a wipe stayed alive for 15 minutes

**Found by** an independent tester (a model), client record.

**Cause.** Its notice had a lower epoch than the session that readers held, so they ignored it. An owner did not raise its
epoch during a shutdown.

**Fix.** A notice that was made after the reader learned of the held session ends that session, whatever its epoch. A
store keeps only the notice of the highest epoch, so the owner also raises its epoch while it shuts down, and repeats the
notice. The tester's case went from 896 s to 0 s.

**Cost.** Such a shutdown republishes the owner's cells.

**Test.** `test_shutdown_soon_after_a_wipe_is_reported`.
