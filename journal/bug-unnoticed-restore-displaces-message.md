# After a rollback, a later message displaced a retained one

- **Found by:** a model tester.
- **Symptom:** A reader that had been away got a reset notice, but not the lost disk's last message to it, which a relay had held.
- **Cause:** A disk that cannot notice its rollback keeps its chain. Its next message to that recipient had a higher rank and number, and superseded the retained one.
- **Fix:** Up to the stamp of the sender's `FORK` or `LOSS`, only a message of the same session supersedes another. A holder releases retained messages after its inbox has judged the new one, which may itself reveal the fork.
  Both stamps only grow, so a node that has dropped a message takes it again once it knows of the fork, and the stores converge.
- **Rejected:** retaining the last messages of two sessions always. It needs no fork, but every mesh with restarts would hold and repair more, and the third session would still displace the message.
- **Cost:** after a lost disk, one retained message for each recipient and session of the ring at that time.
- **Tests:** `test_retained_message_outlasts_the_ring_of_an_unnoticed_restore`. One case is [open](open-message-bugs.md).
