# Only the first document of a KMZ was read

**Found by:** independent tester (a model), files and planning

**Symptom:** A KMZ from GDAL, whose `doc.kml` only links to its layers, listed no nodes. With one
placemark in `doc.kml`, the layers were dropped without a warning.

**Cause:** The reader opened the first `.kml` member and ignored `<NetworkLink>`.

**Fix:** A link to another member is read as a folder, so a layer named "Repeaters" also gives the
kind. Other links, and members that nothing links to, get a warning.

**Test:** `test_kmz_layers_are_read` in tests/scenario/test_misread_input.py.
