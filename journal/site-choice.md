# Choosing repeater sites

## Problem

Three sites from 400 candidates are 10 million combinations, and one run with traffic takes up to
12 minutes. Links must decide, and traffic can only verify.

## Options

None of the rejected options was built; they were rejected by argument.

| Option | Verdict |
|---|---|
| The area that a site covers | It rewards empty ridges. The scenario knows where the radios go. |
| The radios in a site's range | It rewards a site that serves a pocket and reaches nobody else. |
| The score of the best connected group, greedily | Chosen. One link matrix for each sample rates all candidates, with the channel's own code. It misses two sites that help only together. |
| Choosing and reporting on the same seeds | The best of 400 would be the one with the luckiest shadowing. The choice uses other seeds, 40 samples in all. |

## Result

On `jacksboro`, three sites lower the radios without a repeater from 15–17 to 4–5 over five seeds, and
those without a path from 5–8 to 2–3. With traffic (1,500 s, seeds 1 and 2), delivery rises from 63% to 77%
and 95%. That spread is why every figure is a range, and why the best plan is judged by its worst seed.

The highest point of each square is a crude candidate: a spur above a hollow may serve it better than the
summit behind. Users who know such a spur can list it.
