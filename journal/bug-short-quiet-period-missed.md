# A quiet period of 2 s marked promise 5 as missed

**Found by:** independent tester (a model), files and planning

**Symptom:** A period that ended 2 s after a heal had not converged, and the verdict was `missed`.

**Cause:** The verdict took every unconverged period as a miss, although the promise allows 120 s.

**Fix:** An unconverged period under 120 s is no miss. Unless another period misses, the
promise is `not tested`. `convergence_s` and `quiet_periods` are unchanged, and so is what fails a
soak seed. This [hid other misses](bug-heal-hides-nonconvergence.md) at first.

**Test:** The cases with `create_unconverged_fields` in tests/analysis/test_verdicts.py.
