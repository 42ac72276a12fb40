# A missing place hid an active call at a restarted reader

- **Found by:** a model tester.
- **Symptom:** While a radio kept editing a long polygon, a restarted reader showed it `alive` without its emergency for up to 870 of 900 s. The call was only in `calls` and `last_known`.
- **Cause:** One hash vouched for all text cells together, places included, while one position made the owner `alive`.
- **Fix:** The full row of an owner with places and an active call has a 12-bit hash of that call alone, in a layout of its own.
- **Options, none built:** A second 20-bit hash for every owner with places would take most of a report's spare bits. Two halves of the one hash would vouch falsely once in 1,024 times.
  Alternating between two hashes would leave the places of a silent owner unproven.
- **Cost:** 13 bits in those rows only. A restarted reader that holds an earlier active call of such an owner vouches for it once in 4,095 times, until the present one arrives.
- **Still so:** A status or a clear behind a missing place stays `last_known` (`test_restarted_reader_shows_a_status_although_it_lacks_a_place`, an expected failure). A polygon that is rewritten faster than its fragments travel does not arrive until the edits pause.
- **Tests:** `test_restarted_reader_shows_an_emergency_although_it_lacks_a_place`, `test_call_hash_vouches_for_no_earlier_call_and_no_other_cell`.
