# A radio's earlier call was listed after its later ones

- **Found by:** a model, in a recorded run of the gateways under faults.
- **Symptom:** An MQTT client got three calls that were marked as late, and then the call before them, unmarked, as if it were the newest.
- **Cause:** `calls` had the emergency cell's call last. A node that has been away can get the log of the ended calls before the new cell, and its old cell is then the oldest.
- **Fix:** If that call is known to have ended, the list is in the order of the stamps. Which call is active or present has not changed.
- **Rejected:** Always sorting. After a lost disk, stamps do not prove which of two active calls is the present one.
- **Cost:** None on the air.
- **Test:** `test_calls_keep_their_order_if_the_log_overtakes_the_cell`.
