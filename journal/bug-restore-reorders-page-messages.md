# A restored backup's messages stood below later ones on the page

- **Found by:** independent tester (a model), clients.
- **Symptom:** After a wipe and then a restore under a running gateway, an old order stood below its
  cancellation.
- **Cause:** The [sort key](bug-page-reorders-messages.md) of each unknown entry was at least that of
  every entry shown so far, from any disk.
- **Fix:** When a node's lists are read again, an entry's key is bounded only by those before it in its
  own list.
- **Test:** `test_restored_messages_precede_those_of_the_replaced_disk` in
  `tests/gateways/test_web_messages.py`.
