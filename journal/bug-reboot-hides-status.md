# An acknowledged status was never shown if its owner died just after a boot

**Found by** an independent tester (a model), client record.

**Cause.** A reader showed a text cell only if it was of the session with the highest epoch. It stored any other, and waited for
the owner to republish it.

| Symptom | Fix |
|---|---|
| A radio set "MAYDAY", rebooted and died. A reader that had been away kept "all clear". | The reader shows a write of an earlier session if it follows the shown one: by its sequence, or by its age and epoch. |
| A wiped radio set "MAYDAY", got the acknowledgement and died before it raised its epoch. Every reader kept "all clear". | The write stays `pending` until another node is heard with its session as the current one. |

Showing the wiped radio's write was rejected: its epoch is lower than the shown one's.

**Cost.** The first acknowledgement of a status or name after a boot can wait for the next echo of the owner's row.

**Limit.** A write of a session that the reader never showed needs its age, which a holder loses when it restarts.

**Tests.** `test_status_is_shown_if_a_later_session_never_republishes_it` and
`test_status_is_acknowledged_only_once_its_session_is_held` in tests/protocol/test_last_status.py.
