# Behind a slow link, a TAK server's stored markers kept the gateway from ever connecting

- **Found by:** a model tester, with taky behind a proxy of 64 kbit/s, after [the fix for the other direction](bug-tak-slow-link-never-settles.md).
- **Symptom:** With 640 markers on the server, the gateway reconnected every 31 s, and a call for help had not reached TAK after 110 s. With 100 it took 6 s.
- **Cause:** taky sends all that it stores to each new connection, before its first pong. The timeout of 30 s counted only pongs as progress.
- **Fix:** Until the first pong, any event restarts the timeout, for at most 10 minutes. An outage now ends at the server's first event, not at that pong:
  what users send in between is kept, and needs its delay label.
- **Rejected:** Counting events as progress at all times. A server that sends but no longer reads would never be noticed.
- **Cost:** At each connection, the gateway waits once for the stored markers: 35 s here. Calls for help [no longer do](bug-call-waits-behind-batch.md).
- **Test:** `test_only_stored_events_postpone_the_timeout_of_a_pong`.
