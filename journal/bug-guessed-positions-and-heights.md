# Summits became masts, and four more guesses about nodes

**Found by:** testers (models), and the journal's own list of limits.

**Symptom:** A column "Height (m)" gave masts of 325 m. Candidates without their minus sign were ranked.
Chile's `18S` landed off Delaware. A GPS error of 3 km between fixes a minute apart was kept. `Fire
station 39.37 -121.02` was skipped as a title.

**Cause:** Each input has two readings, and one was chosen. Candidates were compared only with each
other.

**Fix:** A bare "Height" over 45 m, a candidate over 300 km from the scenario's centre, an `18S` whose
southern reading is east of 75.8 W, and a title with a position outside parentheses are refused with
their cause. A single point that a track reaches and leaves at over 30 m/s, four times as fast as before
and after, is a spike.

**Rejected:** Refusing all of zone 18, which includes Washington, whose southern reading is open ocean.
Comparing a height only with the terrain, which a flat scenario lacks.

**Cost:** Delaware and New Jersey need `18 north`.

**Tests:** tests/scenario/test_ambiguous_input.py, `test_distant_candidates_are_refused`.

**The first fix refused titles with dates or frequencies,** as a model tester found. Only numbers within 3 degrees of a node now count as a position:
`test_title_with_dates_or_frequencies_is_no_position`.

**A summit under 45 m** was still read as a mast, so on terrain its height counted twice. A bare "Height" within 10 m of the elevation file's ground is now refused, for nodes and candidates:
`test_height_that_equals_a_low_summit_is_refused`. On flat ground nothing counts twice, because a site's height and an antenna's are added. `import` has no ground to compare with; it writes the column as `antenna_height_m`.
Refusing every bare "Height" would refuse the lists of masts that earlier releases read correctly.
