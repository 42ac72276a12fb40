# One wipe gave a further reset notice after the last message

**Found by** an independent tester (a model), on the [notice without a message](bug-overtaken-message-is-withheld.md).

**Symptom.** A sender is wiped and restarts once more while its reader is away. The reader then gets up to three reset notices, some
after all messages. 14 of 24 runs had a repeat, against 1 before that change.

**Cause.** Each further session of the new history that met the lost one counted as a new loss.

**Fix.** Two histories give no early notice once the reader has had one, since each change of history gets its own with its first message.
4 of those 24 runs still have a repeat, and so had one of two live runs, in the earlier form with a notice before each session.
An early notice and a later one may name the same session. Gateways give them one key, so their clients see only the first, which has the same text.

**Rejected.** Dropping the notice of a first message after an early one for another session of its history. After a wipe and a restore,
that session may be the lost one, and the message would overtake its messages with no notice of that loss.

**Test.** `test_old_session_gives_no_further_notice_of_an_announced_wipe` in tests/protocol/test_reset_notices.py.
