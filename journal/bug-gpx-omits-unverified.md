# The GPX export omitted the values of a radio without a verified position

- **Found by:** independent tester (a model), clients.
- **Symptom:** A radio set a position and "MAYDAY", and stopped while the coordinator was off. The page and the GeoJSON
  export had both as unverified. The GPX file had only the radio's name and state.
- **Cause:** Only a waypoint had the status and the unverified values, and a waypoint needs a verified position.
- **Fix:** The file's description lists them beside the name. A waypoint at the unverified position was rejected, since a GPS
  unit shows it without its description.
- **Test:** `test_gpx_lists_the_values_of_a_radio_without_a_waypoint` in `tests/gateways/test_unverified_cells.py`.
