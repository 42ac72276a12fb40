# TAK users who joined held a call for help back

- **Found by:** a model tester, with taky and a user who reads 1 Mbit/s.
- **Symptom:** With 500 chats, 20 users connected within 20 s. A 911 then took 44 s to that user, behind 9 MB. Without them it took under a second.
- **Cause:** A new user got the history and every marker at once. taky gives a chat of All Chat Rooms to all users, so each got 20 copies.
- **Fix:** Replays and the refreshes for new users each keep to 20 events a second. One of them serves all users who have come meanwhile.
  The same 911 now takes under a second, after 1.4 MB.
- **Cost:** Just after a full replay, a user waits up to 25 s for the chats that it missed. Its missed alerts do not wait.
- **Limit:** A new chat must not overtake a replay, so it still brings a waiting one with it. A crowd that joins during busy chat costs one copy for each chat.
- **Test:** `test_users_who_join_together_share_the_replays_of_a_full_history`, `test_users_who_join_together_share_the_refreshes_of_a_large_mesh`.
