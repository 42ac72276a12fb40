# A KMZ whose first member is a layer lost its other nodes

**Found by:** an independent tester (a model), operations.

**Symptom:** Only the layer was read, with a warning that nothing links to `doc.kml`.

**Cause:** The first member at the top level was always the root.

**Fix:** `doc.kml` is the root if the first member does not reach it. Without one, the root is a
member that reaches everything that the first does, and more.

**Options and cost:** Only 20 other members are tried, since each may parse the whole archive.
Unread members still get a warning.

**Test:** `test_first_member_of_a_kmz_may_be_a_layer` in `tests/scenario/test_misread_input.py`.
