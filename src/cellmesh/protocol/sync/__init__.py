"""What to send: push, repair, liveness and the uplink."""
