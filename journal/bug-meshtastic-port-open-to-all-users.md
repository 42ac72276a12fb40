# Every local user could use the Meshtastic port

- **Found by:** a model's review of the documented limits.
- **Symptom:** Any user of the machine could read the node's direct messages and send as it, although the data directory is its owner's alone.
- **Cause:** Loopback TCP has no permissions, and the protocol has no token.
- **Fix:** `gateways/local_users.py` asks the kernel who owns the client's socket. The directory's owner, the gateway's user and root are served.
- **Options:** A Unix socket would need changed clients. `/proc/net/tcp` lists every socket of the machine for each connection. sock_diag looks one up.
  It reports a closed socket as root's, and a listener if nothing matches, so both are refused.
- **Cost:** A client that closes its socket before the gateway has accepted it is refused. A forwarder counts as its own user.
- **Test:** `tests/gateways/test_local_users.py`.
