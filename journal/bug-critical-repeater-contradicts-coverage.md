# `run` and `coverage` disagreed on the most needed repeater

**Found by:** independent tester (a model), files and planning

**Symptom:** On the tutorial's valley, `coverage` said that losing `tower` cuts off two radios, and
`run` said that no repeater's loss cuts off any.

**Cause:** `coverage` combines five seeds of shadowing; the summary and the report used one.

**Fix:** The summary and the report's table of repeaters use the same five seeds. The report's
figures for radios stay those of the run's seed, because they explain that run's delays.

**Options and cost:** Stating the seed would have left a coordinator with "none" for a repeater that
she needs. The check now computes the links of five seeds, which for Millbrook takes 2.9 instead of
0.7 CPU seconds.

`coverage --seed-count 1` now differs from the run, as it should.

**Test:** `test_critical_repeater_is_that_of_coverage` in tests/analysis/test_report_figures.py.
