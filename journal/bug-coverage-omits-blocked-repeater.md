# `coverage` said that strong links join all repeaters, although one had none

**Found by:** an independent tester (a model), clients.

**Symptom:** With one repeater blocked from both others, "The best links that join all repeaters" had
one link of +30 dB, and omitted that repeater.

**Cause:** Blocked pairs were excluded, which gave a spanning forest under the title of a tree.

**Fix:** A blocked pair joins the tree where no other pair can, and is listed first. It has
`is_backbone` in the JSON.

**Test:** `test_backbone_starts_with_a_blocked_link_if_no_other_joins_the_repeaters` in
tests/planning/test_repeater_links.py.
