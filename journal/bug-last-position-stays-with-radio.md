# A dead radio's last position stayed with a crew mate

**Found by** an independent tester (a model), the client record.

**Symptom.** A radio moved and died while its crew was out of range. One crew mate returned with the last position, but
all other nodes showed the earlier one until the gone report.

**Cause.** Only relays send the rows of other owners, and the crew mate did not relay.

**Fix.** A radio relays for a few laps if its parent sends an earlier cell than the held one, of an owner that has been
silent for a minute and a report interval.

**What remains.** By reading: the radio does not do so where it hears five relays or finds no free colour, or if its
parent has no row of that owner at all.

**Cost.** Up to nine laps of turns by that radio.

**Test.** `test_returning_radio_brings_the_last_position_of_a_dead_one`.
