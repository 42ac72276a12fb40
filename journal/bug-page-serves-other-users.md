# Any local user could use the page

- **Found by:** a review of the docs (a model).
- **Symptom:** Another user could read direct messages and send as the coordinator, although the data directory is private.
- **Cause:** Loopback counted as trusted.
- **Fix:** Without a token, each request's peer must be the directory's owner, the gateway's user or root, as for the Meshtastic port.
- **Cost:** A Prometheus or proxy that runs as another user needs a token.
- **Test:** `test_other_users_need_a_token`.
