# A TAK user's 911 raised no alarm on a page of the same node

- **Found by:** a model tester, with taky, mosquitto, the Meshtastic library and Chromium.
- **Symptom:** With all gateways on the coordinator's node, a TAK 911, an urgent MQTT request and a Meshtastic alert reached every radio, but the page
  listed them as the coordinator's own messages, without a banner or a siren.
- **Cause:** The page raised alarms only for inbox entries, and a node's inbox lacks what that node sends.
- **Fix:** Each urgent message that the node sends raises an alarm when the log first gets it, unless a page wrote it. The form of the idempotency key
  tells that, also after a restart. The alarm has no position, since the node's is not the TAK user's.
- **Rejected:** An alarm for the page's own messages too. The coordinator would have to silence each of her urgent orders.
- **Limit:** TAK, MQTT and Meshtastic clients get the node's inbox, so they do not see what other clients of that node send.
- **Test:** `test_urgent_message_of_another_client_of_the_same_node_raises_an_alarm`.

**Cost.** `cellmesh send --urgent` at that node also alarms its page.
