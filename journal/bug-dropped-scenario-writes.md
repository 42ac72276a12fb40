# A live mesh dropped the scenario's messages

**Found by:** two independent testers (models), operations.

**Symptom:** Messages that were due while their sender booted were never sent: after a resume, and
after a `start` or `resume` event of the same time.

**Cause:** They took the path of periodic writes, which drops a write if the node is not ready, or
reads it late. A stop also killed the nodes after the checkpoint had passed a message, and before it
was stored.

**Fix:** Messages and status writes queue behind the node's earlier actions, are never stale, and
are acknowledged. A stop first plays what the checkpoint has passed, and waits up to 2 s for it.

**Crashes and cut links:** The checkpoint comes first, so a crash of the launcher or of an agent still
skipped what was not yet stored. So did a host's link in the 5 to 10 s before it counted as cut, without
a log line. The launcher now stores each write in `pending-items.json` before the checkpoint, and sends
it on each new connection until it is confirmed. The node stores the id of its latest write in that
write's transaction, and drops a repeat. A write that dies with its node is logged.

**Options and cost:** Starting the clock after the boots would fix only the resume. Playing again from
each node's latest id, without the file, would send everything again after a wipe. An unconfirmed disk
event is logged and not repeated, since a second wipe could erase later writes. Each instant with a
scripted write costs the launcher up to two more synced files. A node that loses its disk between a
crash and the resume can repeat a write whose confirmation the launcher had not stored.

**Test:** `tests/live/test_resumed_scenario.py`, `test_every_message_is_sent_once_across_stops`,
`test_message_at_the_time_of_its_senders_start_is_sent` and
`test_message_is_sent_after_its_sender_was_delayed`; `tests/live/test_launcher_crash.py`.

**A bug of that fix**, found by another tester (a model): a repeated "all clear" replaced the "MAYDAY" that a
client had set while the link was cut. The node stores the time of a client's status, and drops an older
repeat: `test_repeated_status_replaces_only_an_earlier_status_of_a_client`.
