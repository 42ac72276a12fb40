# A wiped owner showed an adopted value as its current one

- **Found by:** a design review (a model).
- **Symptom:** "need help" was acknowledged by a radio that then went off. The wiped owner got "all clear" back from the mesh, and showed it as current after 75 s, or at once after a restart.
- **Cause:** We had called the case undecidable. The right value is, but the owner knows that it cannot vouch for this one.
- **Fix:** An adopted value, an undated one that has displaced another disk's, and one whose overwrite receipt has arrived, is `last_known` at its owner until a client writes that cell. The flag is stored, and the timer is gone.
- **Cost:** After a lost disk, a radio lists its own status, name and places as last known until they are set again.
- **Tests:** `test_wiped_owner_shows_no_earlier_status_before_the_later_one_returns`, `test_owner_does_not_show_a_status_that_it_knows_to_be_overwritten`.
