# A live mesh dropped the scenario's messages

**Found by:** two independent testers (models), operations.

**Symptom:** Messages that were due while their sender booted were never sent: after a resume, and
after a `start` or `resume` event of the same time.

**Cause:** They took the path of periodic writes, which drops a write if the node is not ready, or
reads it late. A stop also killed the nodes after the checkpoint had passed a message, and before it
was stored.

**Fix:** Messages and status writes queue behind the node's earlier actions, are never stale, and
are acknowledged. A stop first plays what the checkpoint has passed, and waits up to 2 s for it.

**Options and cost:** Starting the clock after the boots would fix only the resume. A crash of the
launcher can still skip the items of its last instant, because the checkpoint comes first so that
nothing is played twice.

**Test:** `tests/live/test_resumed_scenario.py`, `test_every_message_is_sent_once_across_stops`,
`test_message_at_the_time_of_its_senders_start_is_sent` and
`test_message_is_sent_after_its_sender_was_delayed`.

**Open:** `test_message_that_was_not_stored_at_the_crash_is_sent_after_the_resume` in
`tests/live/test_launcher_crash.py` is an expected failure.
