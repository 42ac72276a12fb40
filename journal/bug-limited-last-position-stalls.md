# Under a duty cycle limit, a dead radio's last position took 40 minutes

**Found by** a tester (a model), with node processes.

**Symptom.** A crew mate carried a dead radio's last writes back. The status reached the coordinator in 2 minutes, and the position in 28 to 42.

**Cause.** Rows and their summaries need spare airtime, and no later row replaces a silent owner's.

**Fix.** A relay sends the position of a silent owner once as a cell, and again when a neighbour returns. A radio adds it to its filters after an absence. Each such owner costs each relay about 100 bits.

**Test.** `test_last_position_of_a_dead_radio_follows_its_carrier_within_three_sweeps`.
