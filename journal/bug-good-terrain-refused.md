# Two new checks refused good terrain scenarios

**Found by** a model tester, with `cellmesh coverage`. Both scenarios had loaded before those checks.

| Scenario | Cause | Fix | Test |
|---|---|---|---|
| Four masts of 12 m under "Height", three on hills and one at a harbour on ground of 13 m | [One row](bug-guessed-positions-and-heights.md) that matched the ground decided for the column. | Most rows of one kind must match. | `test_heights_are_masts_unless_most_of_one_kind_equal_the_ground` |
| A row of zeros along the file's border, and a lagoon between the nodes | [One tile edge](bug-elevation-misreads.md) made every zero a void. | If the edge's row of ground has no zero, only the zeros beyond it are voids. | `test_zeros_along_the_border_void_no_separate_lagoon` |

- **Not chosen:** counting all kinds together, because radios at 1.5 m would outvote a few summits. Ignoring narrow
  strips of zeros, because a cropped file can have nodes in one.
- **Limit:** masts or radios that mostly stand on low ground are still refused until the column is renamed. A tile edge
  whose row also crosses a sea still voids every zero.

**Cost.** A summit among as many masts of its kind is read as a mast, as before the refusal.
