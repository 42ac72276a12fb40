# One missed boot hid a status that was set before it

**Found by** an independent tester (a model), review of the cell fixes. 7be78c5 has it too.

**Symptom.** Out of range, a radio sets "MAYDAY", reboots, republishes it and dies. Its only holder restarts and returns. The reader
keeps "all clear".

**Cause.** The holder's restart loses the write's age, so only a [named ancestor](bug-reboot-hides-status.md) can prove that the new
session is the later one. A republished write named the parent of the session that first wrote it.

**Fix.** Each version names the ancestors of the session that stores it. The ancestor's evidence bounds the start of that session
(`OwnerRecord.started_us`), and no longer the value's age, which would be too low for a republished one.

**Test.** `test_republished_status_is_shown_after_its_holder_restarts` in tests/protocol/test_last_status.py.
