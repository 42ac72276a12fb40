# `set position auto` had no effect on a repeater

- **Found by:** independent tester (a model), gateways.
- **Symptom:** The manual position stayed until the repeater's next boot.
- **Cause:** A repeater has no periodic fixes. The scenario writes its position once for each boot.
- **Fix:** The node keeps that write, and applies it when the position is released.
- **Test:** `test_released_position_of_a_repeater_returns_to_its_site` in
  `tests/live/test_write_outcomes.py`.
