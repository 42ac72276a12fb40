# After a restore and a quick stop, no later message of that radio was shown

**Found by** an independent tester (a model), the client record.

**Symptom.** A radio was restored, started, stopped at once, and started again. Its next messages were `acknowledged`, but after 3,000 s no
reader had them or a notice.

**Cause.** It recovered a lost message during its shutdown, and stored that message's link to another one, which no node held. A node that is
stopping starts no new history, and the next boot did not either. Readers took the link within one history as proof that the sender held the
message, and waited for as long as they heard it.

**Fix.** A boot starts a new history if a recovered message is of the present one. That also repairs a disk which is already in this state.
The tester's message now arrives after 75 s, behind a gap and a reset notice.

**Test.** `test_wait_is_bounded_if_a_restored_sender_recovered_the_link_during_its_shutdown` in tests/protocol/test_gaps.py.
