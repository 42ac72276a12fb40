# Turns and zones from measured links

**Problem.** On `hills`, a ridge parts the repeaters, and five bridges reach both sides. Turns paired by distance jammed three of them, each had one turn
in a lap, and the zone estimate took a repeater's turn to cross the ridge. Position p95 was 741 to 1,604 s, against 200 s on flat ground.

**Design.** Repeaters publish their margins to each other, and all derive one plan of turns and one estimate of who receives each turn. On flat ground
no repeater publishes, and nothing changes.
