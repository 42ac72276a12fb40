# A returning MQTT subscriber got only the will of a gateway that had restarted

- **Found by:** a model tester of [the renewals with QoS 0](bug-status-renewals-fill-queues.md), which caused it.
- **Symptom:** A persistent subscriber was away during a gateway's restart and for over 90 s after it. Its last `status` was `offline` until the next renewal, up to 45 s later.
- **Cause:** The queued `online` expired, the will did not, and the broker does not queue renewals.
- **Fix:** Each change of the status is followed by a copy with QoS 1 that is not retained and has no expiry. The retained status is as before.
- **Rejected, untried:** An expiry for the will: the subscriber of a stopped gateway would keep `online`.
  A change without expiry, and a renewal just after it: QoS 0 may overtake the queued topics for which `online` vouches.
- **Cost:** Subscribers get each change twice, and it takes two entries of an absent one's queue.
  A broker that crashes may restore a queued `online` without the will, so a subscriber must still expect a renewal within 90 s.
- **Test:** `test_absent_subscriber_gets_the_status_that_followed_the_will`. `test_status_is_renewed_and_expires_at_a_restored_broker` now waits for four publications instead of three, and so still for two renewals.
