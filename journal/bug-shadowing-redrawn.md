# Removing one node redrew every link

**Found by:** a tester (a model).

**Symptom:** The worst margin between two repeaters went from 0 to -9 dB when an unrelated handheld was
removed.

**Cause:** The 250 m squares of the shadowing start at the nodes' median, rounded to 0.1 degrees. Near a
rounding boundary, any added or removed node moves it.

**Fix:** `grid_origin` in `scenario.toml` fixes the origin. `Scenario.replace_nodes` sets it when the
median would move, so it also reaches the stored copy that the checker reads. `roster add` uses it too.
An alternative takes the
first plan's origin. `import`, `generate` and `sites` always write the key, so later edits of `nodes.csv`
are safe.

**Rejected:** A global grid needs no key, but redraws every existing scenario and every recorded figure.
Keeping the origin through every `dataclasses.replace` would silently distort a scenario that a program
moves elsewhere.

**Cost:** In a scenario without the key, an edit of `nodes.csv` between two commands can still move the
origin. Earlier releases refuse the key.

**Tests:** tests/channel/test_grid_origin.py.
