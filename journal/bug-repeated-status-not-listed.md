# A dead radio's last status was not listed if it repeated an expired one

**Found by** an independent tester (a model), review of the protocol fixes. beee6b0 has no unverified cells.

**Symptom.** A radio is reported gone with "need help". In two absences of the reader it sets "all clear", then "need help" again, and
stops. The page kept "all clear", and the node had no `unverified_cells`.

**Cause.** The record of a gone report held only the values that it removed, and `list_unverified_copies` omitted every write of them.

**Fix.** The record also holds the highest stamp that the reader had for each cell. A write with a higher one is listed.

| Rejected | Why |
|---|---|
| Deleting the value from the record once another is listed | One more sync, and a crash that loses the newer entry would list the expired value |

**Cost.** One integer for each cell in the record `gone/N`. A gone radio's unchanged value is listed if a later write of it arrives.

**Test.** `test_later_write_of_an_expired_value_is_unverified` in tests/protocol/test_last_status.py.
