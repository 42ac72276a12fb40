# A wiped owner ignored the notice that its new session was superseded

**Found by** a trace of `test_wiped_readers_of_a_large_mesh_get_the_history`.

**Symptom.** For the 350 s until the test ended, no relay could open a wiped radio's reports and requests.

**Cause.** The new session had [the epoch of the lost one](bug-equal-epoch-after-wipe.md), and the lower id. Relays therefore
kept the lost one, and spread the new one as a `LostSession`. Its owner raised its epoch only on hearing of another session.
It missed the one turn with that, and took the notice for an acknowledgement of its own, so it stopped announcing it.

**Fix.** An owner also raises its epoch on a notice that names its current session.

**Cost.** The notice does not tell the other session's history. Unless the owner's session is the first of its own, it
starts a new history, so its readers may get one more reset notice.

**Test.** `test_owner_raises_its_epoch_from_the_notice_that_its_current_session_is_superseded`.
