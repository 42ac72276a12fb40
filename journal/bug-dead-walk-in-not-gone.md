# A long dead walk-in was `catching_up` for 15 minutes

**Found by** a model tester.

**Symptom.** A reader that had been cut off learnt of a walk-in that had died 17 minutes before, and showed it as `catching_up`.

**Cause.** The timeout started when the identity arrived, whatever the age of the evidence.

**Fix.** With evidence, the timeout runs from that evidence, but ends no sooner than a catch-up time after the identity's arrival:
repair may bring an old identity before the rows of a walk-in that still runs.

**Test.** `test_walk_in_times_out_by_its_evidence`.
