# Behind a slow link, the MQTT gateway of a large mesh never connected

- **Found by:** a model, looking for [the TAK gateway's mistake](bug-tak-stored-markers-exceed-timeout.md) elsewhere, with mosquitto behind a proxy of 64 kbit/s.
- **Symptom:** With 2,560 retained topics, as 640 radios have, the gateway reconnected every 31 s. It published no call and no message in 300 s.
- **Cause:** At each connection it lists the retained topics, and waits for the answer to a request that follows them. Only answers restarted the timeout of 30 s.
- **Fix:** In a connection's first 10 minutes, any message restarts it. New calls are [published meanwhile](bug-call-waits-behind-batch.md). An SOS now takes 1 s, and the rest 78 s.
  paho's ping would wait behind the list too, and end the connection. So the gateway repeats its request every 10 s, which leaves paho no reason to ping.
- **Rejected:** Listing in parts, one for each cell name, which would miss unknown topics. No keepalive, which would delay the `offline` will without a bound.
- **Cost:** One request of about 80 bytes every 10 s while a list arrives. A broker that sends but no longer reads is noticed only after those 10 minutes.
- **Limit:** The broker's acknowledgements are behind the list, so only a window of 20 requests and publications passes before its end.
- **Test:** `test_long_list_of_retained_topics_delays_no_call_and_ends_no_connection`.
