# The page's log lost a position if its node restarted within 2 s

- **Found by:** independent tester (a model), clients.
- **Symptom:** A radio moved 4 km and died. The page's node showed that and was restarted, and the
  exports kept the earlier position for good.
- **Cause:** The log took values from its polls, and from the stream only at a gone report. A failed
  poll also discarded the unread part of the stream.
- **Fix:** Each streamed cell with a newer version than the polled one enters the log. At a
  disconnection the stream is read to its end, and the log is stored. The age counts from the last
  poll that showed the older version, so it remains an upper bound.
- **Cost:** The log is also written after each batch of changes, because the gateway may die with
  its node.
- **Test:** `test_log_keeps_only_newer_streamed_cells_when_the_node_dies` in
  `tests/gateways/test_web_server.py`.
