# The end of a chain heard no summary of its channel

**Found by** tracing `tests/field_faults/test_radio_chain_backlog.py` on other seeds. A radio lacked three senders' last messages for over 200 s, while its relay's turns were nearly empty.

**Cause.** A relay took a neighbour's summary for its own three times in four. In a chain, its reader does not hear that neighbour.

**Fix.** On a single path such a summary counts a quarter as much, as an overheard row already does.

**Cost.** Two relays with the same readers send more summaries.

**Test.** `test_relay_on_a_single_path_discounts_the_summaries_of_its_neighbour`.
