# Ctrl-C left a `cellmesh host` running

**Found by:** an independent tester (a model), operations.

**Symptom:** After Ctrl-C within 1 s of a restarted launcher's banner, the host kept running in 2 of
8 tries.

**Cause:** The launcher told only the hosts that were connected at that instant, and closed each
connection at once, which can discard the message. A host disconnects to restart its nodes, and
waits 1 s between attempts.

Reading found two more ways to lose a signal, which unit tests show but 4 tries each on real
processes did not. The handler ignored it while the task was being cancelled, and an expiring
handshake timeout is a cancellation. In Python 3.11, `asyncio.wait_for` drops a cancellation that
coincides with its result, so the launcher would restart an agent that had just died, and never end.

**Fix:** The launcher keeps listening until each share has confirmed the stop, for at most 3 s, and
logs those that have not. The handler has its own flag. `asyncio.timeout` replaces `wait_for`.

**Options and cost:** Stopping takes 3 s longer if a share has no host. A host that stays out of
reach cannot tell a stop from an outage, and keeps serving its clients.

**Test:** `tests/live/test_stopping.py`.
