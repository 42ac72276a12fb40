# A long message that only radios held took minutes to reach a relay

**Found by** a trace of `test_largest_messages_of_both_sides_of_a_partition_arrive_after_the_heal` (a model).

**Symptom.** After a heal, one 200-byte message was offered for over 250 s before any relay had it.

**Cause.** A dozen holders sent its eight fragments by contention, each starting with the first. Each relay captured
other fragments, and the last ones were rarely sent.

**Fix.** A relay that receives a fragment of an incomplete entry outside a turn grants its sender the next window, and a
holder with a grant sends its offer.

| Time until every reader has every message, 8 random streams, in steps of 50 s | Mean | Longest |
|---|---|---|
| Before | 456 s | 650 s |
| All holders send the same part in a window | 406 s | 500 s |
| Grants (kept) | 331 s | 350 s |
| Grants, and offers only after an idle window | 356 s | 400 s |

The condition of an idle window had had almost no effect, because it was given a slot number for a time. It is removed.

**Test.** `test_relay_grants_the_next_window_until_it_has_every_fragment` in tests/protocol/test_fragments.py.
