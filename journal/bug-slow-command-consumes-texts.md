# Clients that showed no text consumed the unread ones

- **Found by:** two independent testers (models), clients.
- **Symptom:** No later client got the texts that had gone to `meshtastic --nodes | less`, to an
  `--info` whose version check waited 5 s for the internet, or to a hung `--listen` behind a tunnel.
- **Cause:** The gateway withheld the texts of a client that stayed 5 s and closed in order. No rule
  of that kind can be right. Take two programs that open a `TCPInterface`, wait and close it. One
  subscribes to the texts, which is a call within its own process. Both send the same bytes at the
  same times, whatever the gateway sends.
- **Fix:** Every connection gets the whole inbox. The rule only decides which texts start with
  `[earlier]`. In the other journal files, to consume a text now means to give it that label.
- **Options:** A longer minimum only moves the limit. `--listen` ends without a half-close, but so
  does a `--nodes` that is killed. A notification of the withheld range was built and dropped: the
  reader still lacked the texts, after as little as an `--info` at a camp without an uplink.
- **Bugs of the first fix**, found by another tester (a model): A client that left during the repeats
  moved the read position back, and a restored inbox's older texts got the label unread. The position
  now only advances, and counts only while the node has its entry:
  `test_client_that_has_read_less_removes_no_label`, `test_unread_text_of_a_restored_inbox_has_no_label`.
- **Cost:** New texts wait behind the inbox at each connection. The library drops no repeats, so a
  program that acts on texts must keep their packet IDs, or skip the labelled ones.
- **Test:** `test_consumed_texts_reach_every_later_client_with_a_label` and, under the `slow` mark,
  `test_node_list_that_stays_connected_withholds_no_text` in `tests/gateways/test_meshtastic_backlog.py`.
