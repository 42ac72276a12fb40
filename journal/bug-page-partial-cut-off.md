# The page hid that its node was cut off

- **Found by:** independent tester (a model), in a browser, and independent tester (a model),
  clients.
- **Symptom:** A coordinator who was cut off with one neighbour read "160 in contact" after 5
  minutes. An inbox entry from the node's own timer, or from before a step of the clock, also
  suppressed the banner.
- **Cause:** Any one radio, and any inbox entry, counted as contact with the mesh.
- **Fix:** A second banner appears when under a quarter of the alive radios were heard in 3 minutes,
  and the silent ones are unknown. Inbox entries no longer count.
- **Options:** A half would be a false alarm on `millbrook`. In a simulation at `5bce3e4`, sampled
  at 9 readers every 2 minutes for 24 minutes, the lowest share was 0.44.
- **Test:** `test_node_that_is_cut_off_with_neighbours_shows_banner` in
  `tests/gateways/test_web_page.py`. `test_inbox_entry_is_no_evidence_of_contact` in
  `tests/gateways/test_web_server.py`.
