# An owner that was heard again stayed gone

**Found by** a tester (a model) of the web page, which read "Gone, Heard 1 min ago".

**Cause.** Only a readable cell ended a gone report. Evidence of liveness names no session, and arrives long before the
new session and its rows do in a large mesh.

**Fix.** Evidence under 15 minutes old changes `gone` to `catching_up`, and subscribers are told. The history records
`gone_withdrawn`. After a shutdown, the
evidence must be from 35 s after the reader got the notice, which holds however the notice's age was rounded.

**Cost.** One sync. An owner that falls silent again is reported gone a second time.

**Test.** `test_gone_owner_that_is_heard_in_an_unknown_session_is_catching_up`.
