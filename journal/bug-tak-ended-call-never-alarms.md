# A call that began and ended during a TAK user's absence never alarmed that user

- **Found by:** a model tester of the fixes.
- **Symptom:** After an outage of the server or of the user's link, the user got a cancellation and a chat, but no 911 alert and no position.
- **Cause:** An ended call was raised only until the server's first pong. That proves nothing about a user.
- **Fix:** The store has, for each user, the calls that it was sent after one of its live reports. The next report gets the others, addressed to that
  user alone. For a user who was never seen, ended calls are history.
- **Rejected:** Raising the call in each replay. A replay is a broadcast, and each new user and each restart starts a full one, so every old call
  would alarm everybody again. A record in memory would lose the case of a restarted gateway.
- **Cost:** A connected user who does not report between a call's start and end gets it twice, under one UID: the gateway cannot tell that user
  from an absent one. One record for each user, written at each new call.
- **Test:** `test_call_that_ended_during_a_users_absence_alarms_only_that_user`.
