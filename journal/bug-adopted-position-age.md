# The age of an adopted position omitted an outage of all nodes

**Found by** an independent tester (a model), client record.

**Symptom.** After a restore and a resume, a position that was over 186 s old had an `age_s` of 111.

**Cause.** A reader dates each version of a session but the first by its tick. An adopted write is a second version with an old
tick, and the mesh clock stands still while all nodes are off. The same held for a stored write that outranked a lost one.

**Fix.** Such a write gets an odd sequence number, and a client's write an even one. A reader gives an odd one no age.

| Rejected | Why |
|---|---|
| No age for a tick from before the reader's boot | A reader that was switched off earlier, and on earlier, takes the tick for a recent one |
| A new session for each adoption | Every reader has to learn it |

**Cost.** Up to two more bits in a row whose cell was written twice in a tick, or adopted.

**Test.** `test_adopted_position_has_no_age` in tests/protocol/test_shown_rows.py.
