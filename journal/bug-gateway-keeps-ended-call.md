# An ended call that the node no longer listed stayed active at the gateways

- **Found by:** a model tester of the fixes.
- **Symptom:** A call stayed active for good if its radio made over 17 more during a gateway's outage. So did one from 0.5.0 at the TAK and MQTT
  gateways, if its radio cleared it and made another before the upgraded gateway started.
- **Cause:** The gateways took every unlisted call for one that the node had lost, and ignored `omitted_call_count`. A call from 0.5.0 ended only
  by a write of that release.
- **Fix:** The rules of the page. If the node has omitted calls, those that arrived before every listed one have ended. A call from 0.5.0 ends by
  any later version of the cell, as it does in the node.
- **Wrong guess:** That a clear of another call proves nothing about a call from 0.5.0. A test pinned that, and was replaced.
- **Test:** `test_omitted_call_ends_but_a_lost_one_stays_active`, `test_stored_call_ends_by_a_later_version_only`.
