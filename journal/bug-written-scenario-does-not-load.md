# A run's own copy of its scenario did not load

**Found by:** independent tester (a model), files and planning

**Symptom:** Eight GPX files with 1,000,000 points in all were simulated, and then the run exited 2,
because its `tracks.csv` exceeded 64 MiB. Near latitude 85, `generate` wrote tracks beyond the
limit.

**Cause:** Nothing ensured that `write_scenario` wrote what `load_scenario` accepts.

**Fix:** A CSV file of tracks may have 160 MiB, which holds 1,000,000 of the longest rows. Generated
positions stop at latitude 85. `write_scenario` loads what it wrote, so any other excess is refused
before a run starts.

**Options and cost:** Splitting the tracks into several files would not have opened the runs and
live meshes that are already stored. The extra load takes about 0.2 s for Millbrook.

**Test:** `test_longest_tracks_fit_their_file`,
`test_generated_tracks_stay_within_the_latitude_limit` and
`test_scenario_that_would_not_load_is_not_written` in tests/scenario/test_edited_scenarios.py.
