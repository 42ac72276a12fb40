# A directory name that is not UTF-8 crashed `run` after the simulation

**Found by:** independent tester (a model), files and planning

**Symptom:** A scenario in `Vallée`, spelt in Latin-1, ended in a traceback, status 1 and no
manifest.

**Cause:** The scenario's name kept the surrogate escapes, which JSON cannot encode. Arrow cannot
open such an output path either.

**Fix:** The name gets replacement characters, and such an output path is refused at once.

**Test:** `test_directory_name_that_is_not_utf8` in tests/scenario/test_edited_scenarios.py.
