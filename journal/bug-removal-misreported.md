# The summary misreported what `--without` removed

**Found by:** independent tester (a model), files and planning

**Symptom:** `--radio-factor 0.75` replaced the removed repeater in `removed_nodes` with a random
radio. `removed_message_count` included messages after `--duration`, and omitted a message whose
channel had only its sender left.

**Cause:** `remove_radios` overwrote both fields, nodes were removed before the truncation, and a
sender counted as its own recipient.

**Fix:** The factor keeps both fields, the truncation comes first, and such a message is counted.

**Options and cost:** The message without a recipient is still sent, as its sender would do, so the
run's frames are unchanged.

**Test:** `test_removed_message_count` and `test_radio_factor_keeps_the_removed_nodes` in
tests/scenario/test_edited_scenarios.py.
