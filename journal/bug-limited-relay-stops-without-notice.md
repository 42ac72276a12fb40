# A limited relay stopped without sending any frame (open in part)

**Found by** the fault search, seeds 81117 and 81186 with `--fire-day --season --roster`.

**Symptom.** Readers showed a repeater for over 120 s after its shutdown.

**Cause.** Relayed calls used the airtime that was kept for the notice, and one frame takes 42 s to accrue. Other relays passed a notice on as mail, and no radio repeated a repeater's own.

**Fix.** Relayed calls leave two thirds of a frame, which delays one by 28 s at most. A new notice travels as a call. Seed 81186 and four others of 13 still had a late report; we did not trace them again.

**Test.** `test_repeater_that_calls_have_drained_sends_its_shutdown_notice`.

**Cost.** Not measured by itself. [Repair under a limit](limited-repair.md) has that of all its rules together.
