# After a pause of the page's gateway, an order followed its cancellation

- **Found by:** independent tester (a model), clients.
- **Symptom:** An order timed out, and its cancellation was confirmed. The recipient got the order last
  in 61 of 180 trials.
- **Cause:** Both requests waited in their sockets, and then ran in parallel threads.
- **Fix:** The gateway sends one message at a time, and drops a request whose connection has ended. The
  page still lists that message as not confirmed.
- **Cost:** An HTTP client must keep its sending side open until the response.
- **Test:** `tests/gateways/test_web_send_order.py`.
