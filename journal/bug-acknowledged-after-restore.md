# The page said "another radio has it" of a message that a restore had erased

- **Found by:** independent tester (a model), clients.
- **Symptom:** After a restore of the whole data directory, a channel message that no node had kept
  its label.
- **Cause:** The [fix for "Delivered"](bug-delivered-after-restore.md) left out `acknowledged`, the
  final state of a channel message.
- **Fix:** Such a message is labelled "Was acknowledged, but a restore may have erased it".
- **Test:** `test_delivered_message_that_the_node_lacks_is_marked[channel-*]` in
  `tests/gateways/test_web_messages.py`.
