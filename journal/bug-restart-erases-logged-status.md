# A node's restart erased statuses from the page's log

- **Found by:** independent tester (a model), gateways.
- **Symptom:** After a restart of the coordinator on `district`, 6 to 13 of 30 radios lost "need
  help". Those that then fell silent lost it for good.
- **Cause:** A restarted node shows an owner as alive before it can vouch for its text cells.
  `merge_view` took the missing cell as an empty one.
- **Fix:** A logged status or display name stays until the node shows another. A cell cannot be
  deleted, so its absence says nothing.
- **Cost:** A status that every disk in the mesh has lost stays in the log.
- **Test:** `test_log_keeps_texts_that_a_restarted_node_withholds` in
  `tests/gateways/test_web_server.py`. `test_log_keeps_last_position_and_converts_ages` asserted the
  erasure, and now asserts the status.
