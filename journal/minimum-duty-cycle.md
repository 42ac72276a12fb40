# The least duty cycle limit

**Problem.** At 0.001, the default of several European sub-bands, [running nodes were reported gone](bug-duty-limit-starves-messages.md).

**Decision.** The cells protocol refuses a limit at which a relay's bucket does not accrue one whole turn and one short frame in 500 s. The whole turn has the
rows, routes and messages; the short frame replaces a lost renewal. That is about 0.004 at the default modem setting, and depends on the roster through the size of a turn.
The check is in the node's boot, so every command gets it from its trial boot, and the baselines do not.

**Rejected.** The bound of physics alone, one frame of 0.29 s in 500 s, is 0.0006. It admits 0.001, where the bucket accrues 0.25 s in that time.

**Limits.** The bound is derived from this protocol's frames, and is no proof for every protocol. It is not sufficient either: it was run only on a mesh of one hop
(`test_lowest_duty_cycle_limit_gives_no_false_gone_report`). A node does not know the mesh's depth at its boot.
