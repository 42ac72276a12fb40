# `removed_message_count` ignored `--message-factor`

**Found by:** an independent tester (a model), operations.

**Symptom:** With `--without` and a factor of 3, the remaining messages tripled and the removed ones
did not, which understated their share.

**Cause:** Nodes are removed before the messages are scaled.

**Fix:** The count is multiplied by the factor, and rounded.

**Options and cost:** Scaling first would draw other messages, and change the results of such runs.
`--radio-factor` copies no removed radio, and leaves the count alone.

**Test:** `test_message_factor_scales_the_removed_messages` in
`tests/scenario/test_edited_scenarios.py`.
