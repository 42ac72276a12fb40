# The MQTT gateway never stayed online with some brokers

- **Found by:** a model tester, from the MQTT 5 specification and brokers' defaults.
- **Symptom:** A broker with a Receive Maximum of 10 disconnected it at each start. With read-only access to `send/#`, one retained request
  made it reconnect every second.
- **Cause:** paho ignores that limit. Clearing `send/ID` was required, and any refusal ended the connection.
- **Fix:** The gateway keeps its own window. A request that it may not clear is remembered, so that its repeats stay harmless. A refusal's
  log line names the topic.
- **Also:** SIGTERM once ended in a traceback, during paho's thread start, and once hung the exit of a test. Its `KeyboardInterrupt` arrives at any
  point, presumably with a lock held that paho's thread then needs. Guarding the start was the first fix, and missed the hang. The gateway now runs in
  a thread that no signal interrupts, and the broker publishes the will when the socket closes.
- **Test:** `test_receive_maximum_is_respected`, `test_request_topic_may_be_read_only`,
  `test_signal_does_not_interrupt_the_thread_of_a_gateway`.
