# On a slow link, the page of a large mesh never raised an alarm

- **Found by:** a model tester, with Chromium at 128 kbit/s and a roster of 640.
- **Symptom:** The page said that the gateway does not respond, and showed no call.
- **Cause:** The list of radios has 460 kB, and never arrived within the timeout of 15 s. The alarms are polled only after the first list, which identifies the node.
- **Fix:** JSON responses of 16 KiB or more are compressed. None contains the token.
- **Cost:** A list of 1,000 test radios shrinks from 796 kB to 31 kB, and takes 10 ms instead of 4 on loopback.
- **Test:** `test_first_list_of_a_large_mesh_fits_the_timeout_of_a_slow_link`.
