# A running radio stayed invisible, because no repeater had its session

**Found by** a trace of the false gone reports in `millbrook` and `churn` (a model).

**How it showed.** `crew04-2` on seed 3 was `catching_up` at nearly all readers for the whole run. Restarted radios in
`churn` went unheard for over 10 minutes.

**Causes.**

- A radio that relayed during the cold start acknowledged the session, and resigned before it had passed it on. The owner
  never announced it again, because heartbeats and liveness sets still echoed its evidence.
- After a boot, a radio spent its extra frames on requests for mail. Those have a short header, which no relay can open
  without the session, and they took the room of the announcement.

**Fix.** An owner announces its session again after three reports whose cells no relay has echoed. Until a relay has the
session, every extra frame announces it.

**What remains.** A regular report has no room for both the session and a full row, so they alternate. In a cold start of
640 nodes, the last owners' sessions still take up to 25 minutes.

**Tests.** `test_session_is_announced_again_if_no_relay_sends_its_cells`, `tests/protocol/test_announcement.py`.
