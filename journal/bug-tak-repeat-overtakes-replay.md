# A reconnected TAK user got a radio's chats out of order

- **Found by:** a model tester of [the repeats at doubling ages](bug-tak-user-misses-mayday.md), on a live mesh with taky, twice. The code before them kept the order.
- **Symptom:** A user who had missed "go north" and "cancel that, go south" reconnected, and got the second first.
- **Cause:** Her replay waited up to 5 s, since another user had just had one. A new chat ends that wait, but the repeat of a single chat did not.
- **Fix:** A due repeat also serves all waiting reports, in the order of the changes.
- **Cost:** A waiting replay can go up to 5 s earlier. Each report still causes at most one.
- **Test:** `test_repeat_does_not_overtake_the_replay_of_a_reconnected_user`, in `tests/gateways/test_tak_delivery.py`.
