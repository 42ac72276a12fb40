# At a duty-cycle limit of 0.01, 20 radios of one repeater were reported gone

**Found by** an independent tester (a model), the client record.

**Symptom.** Without any fault, readers reported radios gone that the repeater had heard two minutes before.

**Cause.** The repeater can afford a turn every 115 s, but radios measured its silence in laps of 13 s. Each turn seemed to end an
absence, so all radios requested their mail, and the replies displaced the rows. Few turns had a liveness set.

**Fix.** An absence, the retry of a report and the count of unheard cycles follow the interval between turns that the limit allows.
That alone left a gone report at 900 s, in the cold start. Sets that [follow the readers' risk](bug-false-gone.md) removed it.

**Cost.** Under such a limit, a lost report is retried later.

**Test.** `test_radios_of_one_limited_repeater_are_not_reported_gone`. The tester's live case gives no report in 4,500 s.
