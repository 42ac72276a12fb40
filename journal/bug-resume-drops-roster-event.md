# A scenario's revocation was dropped just after a resume

- **Found by:** a model tester.
- **Symptom:** The radio stayed a member, and nothing was logged.
- **Cause:** A node signs nothing without a mesh clock, and the result of a scripted write was discarded.
- **Fix:** The change waits for the clock, and later scripted writes wait behind it. Each refused scripted write is logged.
- **Test:** `test_scenario_event_waits_for_the_mesh_clock_and_a_refusal_is_logged` in `tests/live/test_roster.py`.
