# After a rollback, answers that the reader had starved those that it lacked

- **Found by:** the fault search (seed 1001287 with `--fire-day --season`).
- **Symptom:** Among four nodes, a reader held messages for 28 minutes behind one that their running sender had.
- **Cause:** The reader had the same numbers from the lost disk, so it named the session, and asked from number 1. The sender added the ten messages of the earlier sessions, which the reader had.
  Answers go lowest first, and each request queued those again before the named ones had a turn.
- **Fix:** A holder adds the earlier sessions only if the request starts just above one of their messages, or if it lacks the message that would link the reader to them.
- **Cost:** a reader that lacks those too needs one more request for each session.
- **Test:** `test_request_of_a_session_gets_no_message_that_both_branches_share`.
