# A shutdown notice was ignored, or applied to a restarted owner

**Found by** an independent tester (a model), client record.

**How it showed.** A reader that was off during a clean stop stored the notice, but answered `catching_up` for 15
minutes. A late notice marked an owner as gone that had restarted and was being heard.

**Cause.** A notice counted only if its session had evidence from after the reader's boot, which an ended session cannot
get. If it had, the notice counted whatever other evidence said.

**Fix.** Evidence from over 35 s after a notice proves a later session, and voids the notice. A notice from before the
reader's boot counts once the [catch-up time](bug-restart-postpones-gone.md) has brought no such evidence.

**Wrong guess.** A restarted relay passes on a notice without its age, and the first fix took any evidence as later than
that: gone after 901 s, and now after 239 s. Such a notice yields only to evidence from 35 s after the reader got it. An
independent tester (a model), client record, found it.

**Tests.** `test_notice_without_an_age_yields_only_to_later_evidence`,
`test_reader_that_was_off_during_a_shutdown_reports_it`,
`test_notice_of_an_earlier_session_does_not_mark_a_running_owner_as_gone`.
