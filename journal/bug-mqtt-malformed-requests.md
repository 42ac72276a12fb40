# Two malformed MQTT requests harmed the gateway

- **Found by:** a model tester, with mosquitto.
- **Symptoms and causes:**
  - A retained request on `send/`, as from an unset shell variable, was sent again at each connection. It matches `send/+`, but counted as one without an ID, and was never cleared.
  - A deeply nested `dismiss` raised `RecursionError` in the network thread. Calls for help then waited for the timeout of 30 s, while `status` was `online`.
- **Fix:** An empty ID is an ID like any other. The nested request is refused, as one on `send` is.
- **Test:** `test_retained_request_with_an_empty_id_is_sent_once_and_cleared`, `test_deeply_nested_dismissal_is_refused`.

**Cost.** None is known; it was not measured.
