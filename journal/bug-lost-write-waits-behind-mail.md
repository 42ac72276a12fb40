# A restored owner's later status waited behind a relay's mail

**Found by** the audit.

**Symptom.** A restored owner kept showing its old status for minutes, next to a relay that held the later one.

**Cause.** The relay queued the later write like any requested one. Only one of those in ten rounds passes a backlog of messages.

**Fix.** An entry goes first if its own owner has just sent one that it supersedes.

**Cost.** One status or name ahead of the mail for each such frame.

**Test.** tests/protocol/test_lost_writes.py.
