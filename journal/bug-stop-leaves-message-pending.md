# `stop` left the last message unsent after a long status

**Found by** an independent tester (a model), who reviewed the fix for [a status after several boots](bug-reboot-hides-status.md).
It was a regression of that fix.

**Symptom.** A radio that had booted four times set a status of 32 bytes, sent a message of 140 bytes and was stopped. In 19 and
34 of 40 trials, the message stayed `pending` until the next boot. At beee6b0, 3 did.

**Cause.** With three ancestors, the status exceeded a window by 3 to 21 bits. Its two fragments then alternated with those of the
message, for which the 30 s of a shutdown no longer had enough windows.

**Fix.** A text cell names its parent session, and only as many older ones as need no additional window.

| In process: 8 seeds of 20 stops | Messages that the repeater lacks | Statuses |
|---|---|---|
| beee6b0 | 3 | 0 |
| Three ancestors | 37 | 0 |
| One ancestor | 2 | 0 |
| As many as fit (two here) | 4 | 0 |

Sending all messages before any cell was not tried: a backlog would then keep the last status off the air.

**Cost.** A status within 6 bytes of a window's limit proves its order across one or two missed boots instead of three. Beyond that,
and only if every holder has restarted too, the reader lists it as [unverified](bug-last-status-not-shown.md).

**Tests.** tests/protocol/test_status_size.py. `test_older_ancestors_add_no_window_to_a_status` fails without the fix.
