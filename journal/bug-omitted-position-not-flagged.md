# A stopped radio was shown at a replaced position, without a warning

- **Found by:** a model tester, on a live mesh.
- **Symptom:** A radio set its position by hand and stopped over an hour later. A reader that had been out of range showed the earlier position, 6 km away, with `is_last_write_missing` false.
- **Cause:** A notice [omits an old row cell](bug-stops-of-a-crew-unreported.md) that another node holds, and kept no trace of it. The flag tested only the text hash.
- **Fix:** The notice XORs a hash of the omitted cells into its text hash. A reader tries each absent cell as the one that it holds, and as none, so notices of earlier releases and of wiped owners still match.
- **Rejected:** The omitted cell's stamp: after a night it is what made the notice too long.
- **Cost:** 20 bits if the owner has no text cell, where the omitted position saves more. A reader that lacks the cell waits up to 80 s for it, as for a status.
- **Test:** `test_reader_is_told_that_it_lacks_an_omitted_position`.
