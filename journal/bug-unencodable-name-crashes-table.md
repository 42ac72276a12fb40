# A name that the locale cannot encode crashed the printed table

**Found by:** a developer (a model), by resaving sample files in other forms

**Symptom:** With a standard output that is not UTF-8, `run` ended in `UnicodeEncodeError` and
status 1 when its table named such a node.

**Cause:** Standard output encodes strictly.

**Fix:** Such characters are printed as backslash escapes, as on standard error.

**Options and cost:** The same 624 variants of 12 files showed no misread number or name.

**Test:** `test_name_that_the_terminal_cannot_encode_is_escaped` in
tests/simulation/test_run_failures.py.
