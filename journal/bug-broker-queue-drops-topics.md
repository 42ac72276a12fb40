# A new MQTT subscriber of a large mesh lacks topics (open)

- **Found by:** a model tester, with 640 radios on the roster and 481 messages.
- **Symptom:** A new subscriber of the whole prefix with QoS 1 got 1,020 of 1,136 topics. It had `status` at `online`, but not the newest urgent message.
- **Cause:** mosquitto queues all retained topics at the subscription, and drops those beyond `max_queued_messages` (1,000) and 20 in flight. The history's size
  allowed for that, but not for the radios' topics. The gateway cannot see another client's queue.

Attempts, with mosquitto 2.0.11 on loopback, and stand-ins for 2,560 topics of radios, 40 calls and 500 inbox entries:

| Attempt | Topics that arrived | Outcome |
|---|---|---|
| Unchanged | 1,020 of 3,100 | |
| The radios' topics published with QoS 0 | 3,100 of 3,100; with 500 under `sent`, 3,580 of 3,600 | Rejected. It still loses topics, and a broker does not queue QoS 0, so a returning subscriber could keep a gone radio as `alive`. |
| The subscriber uses QoS 0 | All | Up to the subscriber. |
| It subscribes only to `status`, `inbox/+` and `nodes/+/emergency` | All 540 | Documented. |
| `max_queued_messages 20000` (with the real gateway) | All | Documented. |

- **Cost:** None, since nothing has changed.
- **Test:** `test_new_subscriber_gets_every_topic_of_a_large_mesh`. Its case with the default queue is an expected failure.
