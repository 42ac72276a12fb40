# The rate limit of TAK replays held a missed urgent message

- **Found by:** a model tester who read [the fix that added the limit](bug-tak-joining-users-delay-alert.md), and showed it with taky and a live mesh.
- **Symptom:** With 500 chats, a user was disconnected during a MAYDAY, and came back just after another had joined. It got the MAYDAY after 25 s. Before the limit it took 1 s.
- **Cause:** The limit after a full replay held every report. Missed alerts have their own path, but an urgent message is a chat.
- **Fix:** While the limit holds, a known user's report brings what it may lack up to the last urgent message: at most 100 events every 5 s, which is the same rate.
  An absence no longer erases how far the user had got. Its ordinary replay still follows.
- **Rejected:** Letting an urgent message lift the limit. A crowd that joins after a call would again get one copy of the history for each user.
- **Cost:** A new user who is waiting for the history gets those few chats before it.
- **Limit:** A user whom this connection of the gateway has never served still waits up to 25 s for an earlier urgent message. Sending that first would put it
  before its sender's earlier messages, all of which this user lacks. `test_user_who_joins_after_another_gets_an_earlier_urgent_message_at_once` is the expected failure.
- **Test:** `test_missed_urgent_message_does_not_wait_for_the_rate_limit`, `test_gateway_repeats_an_urgent_message_between_two_full_replays`.
