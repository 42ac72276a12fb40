# Twenty radios offered the same message in one window

**Found by** the live audit, as missing deliveries, and traced in [its virtual form](backlogs-in-small-meshes.md).

**Cause.** A holder's random delay is at most half a minute, and a relay lacks a ring for much longer. So all holders became due. Each offer cost a grant and several acknowledgements,
and eight of them gave a radio turns. The reverse also stalled: a record that only two radios held needed two filters, a lap apart for each relay in range.

**Fix.** In a small mesh a radio offers from the first lack, and withdraws its offers of an owner's records at the echo of one that it has not sent. Offers give no turns there.
Where repeaters are heard, a radio answers no other radio but its parent.

**Wrong guess.** We first also withdrew at another radio's frame. A sender that no relay hears then silenced its only neighbour, and its message took up to 456 s instead of 213 s.

**Cost.** A sole holder passes a ring on at one message in a round. Offers at the first lack had slowed backlogs in an earlier prototype, which had no withdrawal.

**Tests.** The first two of `tests/protocol/test_small_mesh_backlog.py`, and `tests/field_faults/test_audit_workload.py`.
