# Radios left the repeaters one turn in a lap (partly open)

**Found by** the live audit, and traced in [its virtual form](backlogs-in-small-meshes.md), which has the measurements.

**Cause.** While a repeater restarts or is cut off, radios name each other as parents, and each naming lasted 260 s. Those relays claimed or borrowed the colours, fetched every ring and acknowledged every window.
The repeaters' turns then collided, so more radios lost them. On average three such radios relayed, and at times nine. The sender of a full ring, once it had a child, sent all
fresh records of others first, and one own message in ten seconds.

**Fix.** When a tree of radios finds a repeater, its leases end. In a small mesh, a radio whose parent is a repeater relays for 3 laps after a naming instead of 12, before the 6 in which it resigns.
It borrows turns only for its own backlog. With such a backlog it acknowledges nothing and puts the backlog first in three of four turns, and a leaf then repeats only calls.

**Cost.** A child that needs such a radio names it three times as often. A crew's burst crosses it at one turn in a lap.

**Tests.** `test_radio_under_a_repeater_*` in `tests/protocol/test_small_mesh_backlog.py`, and `tests/field_faults/test_audit_workload.py`.

## Open

Under a lasting overload the recruitment outruns the leases. In seed 9106364 of `--fire-day --roster`, the only repeater had 192 records queued and a full bucket of airtime, but one turn in a lap.
Ten radios relayed, at margins of 12 to 68 dB from it. Seed 9102990 has 22 such radios beside six repeaters, which is the cause of its collisions that we had not found.

A radio cannot tell a collision from a bad link. Full turns have no room for the echo of its report, so it estimates 3 to 11 dB of interference. A radio that shares the repeater's colour
takes that link for a one-way link. Both make it recruit a neighbour. Even without that estimate, [a backlog drains little faster](backlogs-in-small-meshes.md#a-second-attempt).

Tests: the first two of `tests/field_faults/test_open_message_stalls.py`, which are expected failures.
