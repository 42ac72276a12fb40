# Under a duty cycle limit, short outages gave false gone reports

**Found by** a tester (a model), and the fault search.

**Symptom.** A partition of 200 s and a restart 75 s later made a line of 8 repeaters report running nodes gone. So did a node that booted with a wrong wall clock, a radio behind weak links, and a stream of calls.

**Cause.** A relay stopped its retries after two, and its own sets looked fresh to it. A relay that booted waited up to 10 minutes for a frame with the clock, and 140 s for the reserve of a shutdown notice. Its two neighbours, now of one height, answered it in the same turn. Rounding took 3 minutes of the margin even with a full bucket. A weak radio had two attempts to ask. Calls displaced the sets without limit.

**Fix.** Retries continue until the peer's evidence has timed out, and carry the clock. Evidence may use most of the reserve, and is exact with spare airtime. One radio answers from an age of 8 minutes. A call waits for sets that have waited two sweeps. A dead neighbour costs up to about eight more short turns. See [the measurements](limited-repair.md#evidence).

**Test.** `test_two_short_outages_of_a_limited_line_give_no_gone_report`, `test_busy_repeater_sends_the_clock_in_each_sweep`, `test_calls_that_take_all_airtime_give_no_gone_report`, `test_one_radio_answers_a_turn_that_omits_an_owner`.
