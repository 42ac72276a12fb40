# Under a duty cycle limit, a message of a lost disk did not arrive (open under overload)

**Found by** the fault search, seeds 2101, 2107 and 2377 with `--fire-day --season`.

**Symptom.** A reader had a sender's later messages, and neither an earlier one nor its gap notice after over 1,700 s in reach of a holder.

**Cause.** The product, not the checker. In seed 2377 the sender had lost its disk, so no link named the message, and only a filter could find it. A radio sent filters only after a loss that it had noticed, only a relay answered them, and that relay was wiped and had no airtime. In seed 2101 the relays' airtime went to calls, and the message arrived later. Seed 2107 also has a wiped sender, and both repeaters hold the message behind queues of 80 to 110 records.

**Fix.** Filters recur, and [every holder answers](limited-repair.md). Seed 2107 still has 9 such findings, against 5, and one message is missing after 77 minutes. Under overload the finding also appears in 3 of 53 fresh cases; in two of those the message arrives within 1,500 s more.

**Test.** `test_message_of_a_lost_disk_arrives_in_a_limited_group`, `test_radio_gets_a_message_from_its_neighbours_without_any_sign_of_it`. Expected failure: `test_message_of_a_lost_disk_arrives_in_an_overloaded_limited_group`.

**Cost.** Not measured by itself. [Repair under a limit](limited-repair.md) has that of all its rules together.
