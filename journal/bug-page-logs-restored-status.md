# The page replaced its radio's status with a restored one

**Found by:** an independent tester (a model), as a lead.

**Symptom:** After a restore out of range, the page went back from "need help" to "all clear" until
the node rejoined.

**Cause:** The node [shows its old value](bug-restored-owner-shows-old-value.md), and the log took
every value.

**Fix:** The log stores the status's version. While no other radio is alive, it ignores an own
status without an age, from another session, whose epoch is not higher. Ignoring it for longer would
hide what others read if the later status is lost everywhere.

**Undone:** A backup from the session of the later status boots with a higher epoch, which this rule
misses. The gateway therefore also ignored the status if the node had no record of the logged version.
But that hid a "need help" that was set after the restore, which is worse. Only the node can tell the two apart.

**Cost:** The fix is partial. The old status still shows from the first contact until the later one
returns, and once further boots raise the epoch. A status that is set after the restore, while the
gateway is off, can be hidden by a restart until the first contact.

**Test:** tests/gateways/test_web_restored_status.py.
