# A very long name froze a node

- **Found by:** an independent tester (a model).
- **Symptom:** A name of 240 KB of combining marks stopped the node for 21 s.
- **Cause:** The lookup normalizes the name, which is quadratic in a run of combining marks.
- **Fix:** A name in a request to a node or the launcher has at most 256 characters.
- **Test:** `test_overlong_name_is_refused_before_its_lookup` in
  `tests/live/test_write_outcomes.py`.
