# One missed boot hides a status that was set before it (open)

**Found by** an independent tester (a model), review of the cell fixes. 7be78c5 has it too.

**Symptom.** Out of range, a radio sets "MAYDAY", reboots, republishes it and dies. Its only holder restarts and returns. The reader
keeps "all clear".

**Cause.** The holder's restart loses the write's age, so only a [named parent](bug-reboot-hides-status.md) could prove that the new
session is the later one. `Owner._open_session` republishes a write with the parent of the session that first wrote it. The
republished entry has replaced the original, which the reader could have shown.

**Proposed fix**, not tried, since it changes what nodes send. Name the parent of the republishing session, and mark the write as
republished: `Replica.merge_write` takes the parent's evidence as a lower bound of the write's time, which then holds for the version
but not for the value. A reader cannot trust the higher epoch alone, which can be that of a lost disk.

**Test.** `test_republished_status_is_shown_after_its_holder_restarts` in tests/protocol/test_last_status.py, an expected failure.
