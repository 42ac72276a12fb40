# A Meshtastic text for a frozen node went out later, as a fresh one

- **Found by:** a model tester, with the official library and a node that was paused for 70 s.
- **Symptom:** The client got `NO_INTERFACE`. The node sent the text on waking, and readers dated it 70 s too late.
- **Cause:** The write was the first request of its connection, so it waited in the node's socket. The commands and the page ask the node first.
- **Fix:** The gateway does so too.
- **Not changed:** An alert and `/sos` still wait in the socket. The library awaits no answer to an alert, so its refusal would go unnoticed, and a late call is better than none.
- **Test:** `test_text_is_not_left_in_the_socket_of_a_frozen_node`.

**Cost.** Such a text has to be sent again. Alerts and `/sos` may still run late, on purpose.
