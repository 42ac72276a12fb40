# The rate limit refused a call after a long time off

- **Found by:** two model testers.
- **Symptom:** A radio that had used its calls, and was then off for 10 minutes, refused an SOS until its mesh clock was set. Conversely, setting that clock refilled the bucket.
- **Cause:** The bucket ran on the mesh clock, which stands still while a node is off, and then jumps.
- **Fix:** It runs on the monotonic clock, and the wall clock counts the time off. A boot whose wall clock cannot tell that time allows its first call.
- **Cost:** A radio without a wall clock that restarts in a loop can call once in each boot.
- **Test:** tests/protocol/test_urgent_limit.py.
