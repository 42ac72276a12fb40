# One restart voided the session parity of a whole block

**Found by** running `test_wiped_nodes_of_a_large_mesh_get_the_sessions_within_ten_minutes` with other random numbers:
2 of 6 streams failed.

**Cause.** While some relays held an owner's new session and others the old one, their sums contradicted each other
and the reader's own copy. The reader then discarded all equations of the block.

**Fix.** A relay leaves up to eight recent restarts for each block out of its sums, and sends them as entries. After a
contradiction, a reader treats up to eight restarted sessions that it holds as unknowns. The test then passed on 8 of 8
streams, with other fixes of repair merged meanwhile.

**Cost.** Up to eight more sums for such a block.

**Test.** `test_reader_solves_parity_of_relays_that_differ_in_a_restarted_session`.
