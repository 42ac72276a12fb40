# A plain crash made a superseded write `unknown`

- **Found by:** independent tester (a model), clients.
- **Symptom:** A pending position that a periodic fix had replaced was `unknown` after a crash, as if
  the disk had been replaced.
- **Cause:** The record of a periodic write joins the next sync, so a crash can lose it. The boot then
  published a value without a record. That looked like the adoption of a lost disk's write, which
  deletes the record before it.
- **Fix:** A cell's first version in a boot never counts as an adoption.
- **Options:** A sync after each periodic write would double the syncs, and leave a shorter window.
- **Test:** `test_write_that_a_periodic_fix_replaced_is_superseded_after_a_crash` in
  `tests/live/test_write_outcomes.py`.
