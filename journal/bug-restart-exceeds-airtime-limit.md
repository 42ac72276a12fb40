# A restart or a wipe refilled the airtime budget

**Found by** two independent testers (models), the core and the client record.

**Symptom.** A busy radio used 12.4% of an hour with two restarts, and 11.4% with one wipe. The limit is 10%.

**Cause.** Without a legal limit, each boot started with a full bucket.

**Fix.** The balance is stored with the mesh clock, less the airtime that can follow that sync. A node that hears of a
lost session of its own gives up the balance with which it booted. The cases now give 9.8% and 9.9%.

**Rejected.** An empty bucket at every first boot: relays would have no airtime for repeats in a cold start.

**Cost.** A wiped or restored relay sends no repeats for some minutes.

**What remains.** A wiped node that has not heard of its lost session takes itself for new, and can spend one bucket
(15% of an hour's allowance) more for each wipe. Its empty disk is that of a first boot, so only the rejected fix would
prevent it. Any initial balance at all can be spent again after each wipe. A trial with none kept the limit in the expected failure, and 56 nearby tests
passed; but a first hour then has 8.5% instead of 10%, which fails `test_restarts_do_not_refill_the_airtime_budget`, and no relay has a surplus in the first
5 minutes of a cold start. Its effect on a large cold start was not measured, so it was not adopted. A `max_duty_cycle` below 1 holds in any case, because each boot then starts empty.

**Tests.** `test_restarts_do_not_refill_the_airtime_budget`, `test_radio_that_hears_of_its_lost_disk_has_no_full_budget`,
and `test_unnoticed_wipes_do_not_refill_the_airtime_budget`, an expected failure.

**No longer an open bug.** It is one of the [undecidable cases](../docs/guarantees.md#undecidable-cases), and has a defined behaviour.
The test is `test_unnoticed_wipe_refills_only_the_burst_of_a_battery_limit` in tests/protocol/test_airtime_limits.py.
