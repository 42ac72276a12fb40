# A KML subfolder turned repeaters into handhelds

- **Found by:** independent tester (a model), operations.
- **Symptom:** Placemarks in "Repeaters/Portable" became handhelds, without a warning.
- **Cause:** The innermost folder decided, even by a synonym.
- **Fix:** A kind's own name precedes a synonym, and folders that disagree get a warning.
- **Test:** `test_kind_of_a_kml_folder_precedes_a_synonym_with_a_warning` in
  `tests/scenario/test_misread_input.py`.
