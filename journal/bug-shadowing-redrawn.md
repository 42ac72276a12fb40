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

## Open: a node list without the key

A command sees only the present list. If no edit may change the link of two nodes, that link is a function of those two alone. Take two nodes of `millbrook` that share a cell of 0.1 degrees other than the median's.
In the whole list their link is drawn from the median's cell, and in a list of only those two from their own. Removals lead from one list to the other, so a complete fix redraws or refuses one of the two.

| Option | Result |
|---|---|
| Each node's squares start at its own rounded position | Complete, but it redraws every list that spans two cells: 13 of the 14 reference scenarios, unless each copy of them gets the key, and stored runs need the old rule beside it |
| Refuse a list whose origin the removal of one node would move | It refuses 33%, 20% and 3% of 1,000 random lists of 5, 10 and 40 nodes within 10 km, at a user's first command. Removing two nodes at once still redraws |
| The first option only for such lists | The expected failure would pass, but the redraw only moves to the edit that makes a list such a one |
| Record the origin in a cache, or beside the list | The same files and seed would give other results on another machine, and an edited copy has no record |

We kept the rule. A redraw is as valid as another seed's, so each answer is right by itself, and only a comparison of two commands misleads. `--without`, `--alternative` and `import` keep the links.
`test_edit_of_a_bare_node_list_keeps_the_links` is the expected failure.
