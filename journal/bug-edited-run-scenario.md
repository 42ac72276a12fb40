# `check` judged a run by an edited scenario

- **Found by:** independent tester (a model), operations.
- **Symptom:** After the rows of `RUN/scenario/nodes.csv` were sorted, `check` reported two broken promises for a run that had
  kept all, and overwrote its summary. `trace` named the wrong radios.
- **Cause:** The history names nodes by row index, and nothing tied it to the scenario's files.
- **Fix:** The manifest has a hash of each file. `check` and `report` exit with 2 if any differs. `trace` does so for `nodes.csv`; after
  other edits it still lists the frames, and says that its replay differs.
- **Rejected:** A hash of the loaded scenario, which would change with a release's defaults.
- **Limit:** The runs of earlier releases have no hashes, and are trusted.
- **Test:** `tests/analysis/test_edited_scenario.py`.
