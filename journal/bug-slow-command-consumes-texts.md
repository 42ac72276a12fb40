# A held-up `meshtastic --nodes` consumes unread texts (open)

- **Found by:** independent tester (a model), clients.
- **Symptom:** `meshtastic --nodes | less`, left for 10 s, consumes texts that it never prints. They
  remain in `cellmesh inbox`.
- **Cause:** The library's receiving thread reads the texts while the main thread blocks on its
  output. It then closes in order.
- **Fix:** None. That client sends the same bytes at the same times as a library program that
  listens for 10 s: the handshake request, one heartbeat and a half-close. The protocol has no read
  receipt.
- **Options:** Only `--listen` ends without a half-close, but ignoring clients that half-close would
  give every library listener the whole inbox at every start. A longer minimum than 5 s only moves
  the limit.
- **Test:** `test_node_list_that_stays_connected_consumes_nothing` in
  `tests/gateways/test_meshtastic_backlog.py`. It is an expected failure, under the `slow` mark.
