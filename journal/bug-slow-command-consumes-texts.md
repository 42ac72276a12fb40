# A held-up `meshtastic --nodes` consumes unread texts (partly open)

- **Found by:** independent tester (a model), clients.
- **Symptom:** `meshtastic --nodes | less`, left for 10 s, consumed texts that it never printed. No
  later client got them or heard of them. They remain in `cellmesh inbox`.
- **Cause:** The library's receiving thread reads the texts while the main thread blocks on its
  output. It then closes in order.
- **Fix:** A phone app [gets every text](bug-phone-consumes-unread-texts.md), whatever other clients
  have consumed. Any other client gets a notification with the cursor up to which texts are left out.
- **Why the rest has no fix:** Take two programs that open a `TCPInterface`, wait 10 s and close it.
  One subscribes to the library's text topic, which is a call within its own process. The receiving
  thread does the same work in both, so both send the same bytes at the same times, in answer to
  anything that the gateway sends. A gateway therefore repeats the texts after both or after neither.
  After both, every listener gets every old order at each start; unlike the apps, the library drops
  no repeat.
- **Options:** `--listen` ends without a half-close, but so does a `--nodes` that is killed. A longer
  minimum than 5 s only moves the limit.
- **Test:** `test_consumed_texts_reach_a_phone_app_and_are_reported_to_other_clients` in
  `tests/gateways/test_meshtastic_backlog.py`.
- **Open:** `test_node_list_that_stays_connected_consumes_nothing` is an expected failure, under the
  `slow` mark.
