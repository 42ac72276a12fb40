# A repeater had no position for its whole boot

**Found by:** an independent tester (a model), operations.

**Symptom:** With the link to its machine delayed by 1.5 s at its boot, and for 23 of 40 repeaters
of `millbrook` at speed 10 on two busy cores.

**Cause:** Its only position write took the path of periodic writes, which drops a late one.

**Fix:** It takes the path of the scenario's messages, and also outlasts a `pause` that overtakes
it.

**Test:** `tests/live/test_resumed_scenario.py`,
`test_repeater_that_is_paused_at_its_boot_writes_its_position`.
