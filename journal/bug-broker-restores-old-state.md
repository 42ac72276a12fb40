# A broker that crashed came back with an old status and an old queue

- **Found by:** a model tester, with mosquitto's persistence. After a kill it returns to its last save, by default up to 30 minutes old.
- **Symptoms:**
  - After a kill of broker and gateway, as in a power loss, `status` was still `online` 150 s later. A stopped radio was `alive`, and a new call was absent.
  - An order on `send` that was queued at the save went out a second time, after its countermand, without a label.
- **Causes:** A broker saves retained topics, but no will. And the gateway forgot a delivery once the broker had its acknowledgement.
- **Fixes:** `status` expires after 90 s, and is renewed every 30 s. Each of the last 500 requests keeps its delivery's digest. An equal delivery among those that the broker
  has queued goes out with `[possibly sent before]`, and with the delay since the first.
- **Rejected:** Dropping that delivery. The restored broker reuses its packet identifiers, so a client's new request with the same text has the same digest, and would be lost.
  A request with an ID was and is sent once.
- **Cost:** Subscribers get `status` every 30 s, and must take a missing one as `offline`. It can also be missing during a batch of over a minute on a slow link.
  A subscriber that gets the restored `online` before it expires learns of the outage only from the missing renewals. A repeated `dismiss` is carried out again.
- **Tests:** `test_status_is_renewed_and_expires_at_a_restored_broker`, `test_request_that_a_restored_broker_repeats_is_labelled`.
