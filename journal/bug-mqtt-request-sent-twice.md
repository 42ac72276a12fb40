# One MQTT publication went out up to 21 times

- **Found by:** two model testers.
- **Symptom:** A publication to `send` went out once for each second of a full disk, and twice after a pause of the gateway. A repeat to
  `send/ID` with another key order went out again. So did a delivered message, if the node had sent 1,000 others while the gateway was stopped.
- **Cause:** Each delivery got a random ID. An ID covered the payload's bytes. Any missing record counted as a lost disk.
- **Fix:** A delivery is known by its packet identifier, topic and payload, until a round trip proves that the broker has the
  acknowledgement. Only one with the DUP flag is a repeat, and a new session forgets all. Its request ID derives from the last salt on disk, so a kill
  during a full disk gives the same ID again, and the node's idempotency key ends the repeat. A missing record counts as displaced if the node has the
  same `inbox_id` and 1,000 later messages.
- **Also found by reading:** On a full disk the gateway dropped the connection at each request, which would starve its publications. It now only
  withholds the acknowledgement.
- **Wrong guess:** A salt counted as stored if a flush had just succeeded. An unrelated record fails that flush, and a reused packet identifier
  would then have got an old ID, and been dropped. The store is now asked about that one record.
- **Cost:** One more round trip and commit for a request without an ID, after it has gone to the node.
- **Test:** `tests/gateways/test_mqtt_delivery.py`, `test_displaced_record_is_no_lost_disk`.
