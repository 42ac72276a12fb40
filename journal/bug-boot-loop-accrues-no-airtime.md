# A radio in a boot loop never regained its airtime

**Found by** the fault search (seed 4041110).

**Symptom.** A sender that restarted every 6 s sent no frame for 768 s. Its readers reported gaps for messages that it held.

**Cause.** Its bucket was empty, and the balance was stored only after a frame. Each boot accrued 0.5 s of the 1.1 s that a window needs,
and the next one began at 0.

**Fix.** A node that boots with no more than the airtime of one turn stores its balance once in a round, up to that amount. That record has
no margin, so the node syncs again with its first frame.

**Cost.** A few more syncs after such a boot. Under a `max_duty_cycle` below 1, each boot still starts at 0.

**Test.** `test_radio_with_an_empty_bucket_accrues_airtime_over_short_boots` in tests/protocol/test_airtime_limits.py.
