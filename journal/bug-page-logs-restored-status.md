# The page replaced its radio's status with a restored one

**Found by:** an independent tester (a model), as a lead.

**Symptom:** After a restore out of range, the page went back from "need help" to "all clear" until
the node rejoined.

**Cause:** The node [shows its old value](bug-restored-owner-shows-old-value.md), and the log took
every value.

**Fix:** The log stores the status's version. While no other radio is alive, it ignores an own
status without an age, from another session, whose epoch is not higher. Ignoring it for longer would
hide what others read if the later status is lost everywhere.

**A second case**, found by another independent tester (a model): a backup from the session of the later
status boots with a higher epoch. At each connection the gateway now asks the node for the state of the
logged version, and takes `unknown` as a restore, whatever the epoch.

**Cost:** The fix is partial. The old status still shows from the first contact until the later one
returns. A status that is set after the restore, while the
gateway is off, can be hidden by a restart until the first contact. So can one that follows more than 14 boots
or 256 statuses without a gateway, after which the node has forgotten the logged version.

**Test:** tests/gateways/test_web_restored_status.py.
