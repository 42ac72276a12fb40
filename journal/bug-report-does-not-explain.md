# The report did not say what went wrong

**Found by:** independent tester (a model), in a browser

**Symptom:** Its only reason for failing was "Violations (false gone: 647)", and it said "no
terrain" for a valley with blocked links.

**Cause:** One fixed sentence stood for every broken promise, and the footer was older than
`links.csv`.

**Fix:** The first sentence names each kind of failure, the evidence explains the two kinds of wrong
gone report, and the footer says which terrain is known.

**Test:** `test_report_explains_a_false_gone_report` in tests/analysis/test_report_figures.py.
