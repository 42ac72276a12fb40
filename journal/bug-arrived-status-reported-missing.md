# `is_last_write_missing` stayed set although the last status had arrived

**Found by** a model tester.

**Symptom.** A wiped radio set a status and stopped before the mesh had returned its display name. Every reader flagged it for good.

**Cause.** The notice has one hash of all text cells. A reader that holds more of them than the owner did computed another.

**Fix.** A reader also tries the hashes of the parts that such an owner can have: any of the name, the status and the emergency, with the
newest places. That is at most 136 hashes of 20 bits, so a missing write goes unflagged at most once in 7,000 such stops.

**Limit.** A restored owner that stops with an older version of a cell than the reader's is still flagged.

**Test.** `test_cell_that_a_wiped_owner_lacks_is_no_missing_write`.
