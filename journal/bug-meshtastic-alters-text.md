# The Meshtastic gateway cut texts, and misreported calls for help

- **Found by:** a model tester.
- **Symptom:** A long label cut the coordinates off an order. `/sos` with a long text was answered with a NAK although every radio got the emergency.
  An emergency was never reported if the node restarted just before it was forwarded.
- **Cause:** The payload was truncated after the label. The refusal of the second message answered the packet. The emergency was marked as
  reported before a request that can fail.
- **Fix:** A label or position that does not fit is a notice before the text. The emergency's write answers `/sos`; its whole text goes in up to two
  alerts, to the first channel if the destination is unknown. Whatever is shortened ends between words, with an ellipsis. Marks follow the send.
- **Also:** After a restore of the whole mesh, clients got a current place as deleted, because the gateway never let a lower version count.
- **Test:** `test_label_that_cannot_be_abbreviated_precedes_the_whole_text`, `test_longest_call_to_an_unknown_radio_is_acknowledged_and_arrives_whole`,
  `test_emergency_is_reported_if_the_node_fails_before_it_is_forwarded`, `test_earlier_version_counts_once_the_node_vouches_for_it`.
