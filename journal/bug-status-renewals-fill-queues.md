# Renewals of the MQTT status filled an absent subscriber's queue

- **Found by:** a model tester of [the fix that added them](bug-broker-restores-old-state.md), with mosquitto 2.0.11.
- **Symptom:** With `max_queued_messages 4`, a persistent subscriber that was away for 150 s never got a call that had ended. The default queue would fill in about 8 hours.
  Also, the status expired during a batch of over 90 s.
- **Cause:** Each renewal had QoS 1, and mosquitto keeps expired messages in its queues. Renewals went out only between batches.
- **Fix:** A renewal has QoS 0, which a broker does not queue by default. The connection sends it whenever it waits, so also within a batch. A change of the status still has QoS 1.
- **Cost:** A new subscriber may get the retained status with QoS 0. mosquitto's `queue_qos0_messages` would bring the bug back.
- **Test:** `test_status_is_renewed_during_a_batch_with_a_qos_that_no_broker_queues`.
