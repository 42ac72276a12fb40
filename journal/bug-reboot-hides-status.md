# An acknowledged status was never shown if its owner died just after a boot

**Found by** an independent tester (a model), client record.

**Cause.** A reader showed a text cell only if it was of the session with the highest epoch. It stored any other, and waited for
the owner to republish it.

| Symptom | Fix |
|---|---|
| A radio set "MAYDAY", rebooted and died. A reader that had been away kept "all clear". | The reader shows a write of an earlier session if it follows the shown one: by its sequence, or by its age and epoch. |
| A wiped radio set "MAYDAY", got the acknowledgement and died before it raised its epoch. Every reader kept "all clear". | The write stays `pending` until another node is heard with its session as the current one. |

A third case had another cause. A radio rebooted out of range, set "MAYDAY" and died, and the only holder restarted. That lost the
write's age, which was the reader's proof that the new session was the later one. A text cell now names the parent of the session
that wrote it, which proves the same. A higher epoch does not: it can be that of a lost disk.

Showing the wiped radio's write was rejected: its epoch is lower than the shown one's.

**Wrong guess:** that a reader which shows no status has shown none. Before its boot it had shown a higher epoch (seed 4020927), so
the write must also be above the session on its disk.

**Cost.** The first acknowledgement of a status or name after a boot can wait for the next echo of the owner's row. A text cell
names up to three ancestors, at 3 bytes each, and [fewer if it is long](bug-stop-leaves-message-pending.md).

**Limit.** If a reader has missed four boots of a dead owner, and every holder has restarted, nothing proves the order. The
reader then lists the status as [unverified](bug-last-status-not-shown.md).

**Tests.** `test_status_is_shown_if_a_later_session_never_republishes_it`,
`test_status_of_a_restarted_owner_is_shown_after_its_holder_restarts`,
`test_status_after_many_missed_boots_is_unverified_once_its_owner_is_silent` and
`test_status_is_acknowledged_only_once_its_session_is_held` in tests/protocol/test_last_status.py.
