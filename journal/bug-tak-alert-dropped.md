# TAK users' alerts and chat were dropped without a notice

- **Found by:** model testers.
- **Symptoms and causes:**
  - After one refusal, or once a first alert had no position, every repeat was discarded: a repeat was known by its UID and type alone.
  - Chat from an ATAK that is not in English vanished: it translates `chatroom`, and only `id` stays "All Chat Rooms".
  - After a restart, the confirmation of an old alert was sent again with the present time, and seemed to answer a new one.
  - taky drops chat and alerts while the gateway is disconnected.
- **Fix:** A repeat is sent if the first was refused or has expired, if it brings a first position, if its user has moved 100 m (once a minute), and
  on a new connection. The room is matched by `id`. A confirmation has its alert's time and position. After each outage all users get a chat
  with its start and end.
- **Still open:** The alert of an outage is lost until its user repeats it. taky stores only types `a-`, `b-m-p`, `b-r-f-h-c` and `u-d-`
  (`KEPT_EVENTS`), ATAK sends an alert once, with a stale time of 10 s (`EmergencyManager`), and neither has a request for a repeat. taky also routes a
  translated broadcast to a user named "All Chat Rooms", so no client of taky gets it.
- **No fix in the gateway:** After an outage it reads the same events whether or not a user has sent a chat or an alert. A second connection with the UID
  "All Chat Rooms" should get the translated broadcasts, but was not built: it would register ATAK's built-in room as a user on servers that could not be tested.
- **Test:** `tests/gateways/test_tak_delivery.py`. `test_alert_from_while_the_gateway_was_stopped_reaches_the_mesh` is the expected failure, and
  asserts the notice. `test_broadcast_with_a_translated_room_name_passes_taky` is the other.
