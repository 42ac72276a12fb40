# Behind a slow link, the TAK gateway reconnected for ever

- **Found by:** a model tester, with taky behind a proxy of 64 kbit/s.
- **Symptom:** With 500 chats, the gateway lost its connection every 31 s. A user had the oldest 300 after 200 s, and never got the others.
- **Cause:** Up to 1,000 events shared one ping, with a timeout of 30 s. Each new connection began with the same events.
- **Fix:** A ping follows every 25 events, and the timeout runs from one pong to the next. All are written at once, so a long round trip costs nothing more.
- **Cost:** One ping and one pong for 25 events, about 2% more bytes.
- **Limit:** The whole history, 0.4 MB, takes 50 s at 64 kbit/s. Calls for help waited for it until the batches were [paced](bug-call-waits-behind-batch.md).
- **Test:** `test_each_timeout_covers_only_what_a_slow_link_can_carry`.
