"""The typed client of a live mesh. docs/client-api.md is its manual; these are the details.

(`epoch`, `sequence`) orders the versions of a cell, and a version stays valid across restarts.
`epoch` is the second of the write on the mesh's clock, and a version's `session_id` repeats it:
neither names a boot. A value from before the upgrade has epoch 2^20 until its next write.

A node gives a write a higher version if it made it before it heard the mesh's clock, or if it hears
a version from a lost disk. An acknowledgement of that version counts for the original one, and the
`writes` topic reports both. A cell's state is `unknown` after 256 later writes or a replaced disk.

A direct message to a walk-in whose key the node lacks stays `pending` until the key arrives. It is
refused if the node has no sign of an unidentified walk-in. A receipt that arrives after a message
has expired clears `is_expired`.

An `idempotency_key` that is reused with another recipient, text or flag is refused. A replaced disk
may lack the key. That changes `inbox_id` or removes the attempt's boot from `boot_ids`, unless it
is an unnoticed rollback to a moment of that same boot.

`ordinal` counts a disk's entries from 1 without gaps, up to `inbox_size`. `inbox_id` changes at a
wipe, at `cellmesh restore`, when a node's directory is replaced by one that lacks a shown entry or
a message with an `idempotency_key`, and in a copy of the data directory. A rollback of the whole
data directory goes unnoticed if `nodes/` keeps its inode number, as with a filesystem snapshot,
`rsync`, or a copy made after the original was deleted. Its lost cursors are refused all the same.

Earlier releases used the ordinal as the cursor, and their entries keep it, up to
`max_sequential_cursor`. A replaced disk may have reused such a cursor. The API therefore refuses
any other `after_cursor` below 2^40, and one up to `max_reused_cursor` or above `restored_cursor`,
unless `after_received_at` is that entry's `received_at`. Without `--after-received-at`, the
commands start no later than `max_sequential_cursor`.

In a subscription, an owner's last readable cells precede its gone report. If both were sent
together, their `age_s` is `null`. The acknowledgement of a cell's earlier version can follow its
newer write. `unverified_cells` is `last_known` without ages, once the owner is gone or has been
unheard for 2 minutes.
"""

from cellmesh.client.connection import ApiError, RequestRefusedError, UnavailableError
from cellmesh.client.mesh import MeshClient
from cellmesh.client.node import NodeClient, Subscription
from cellmesh.client.roster import RosterClient

__all__ = [
    "ApiError",
    "MeshClient",
    "NodeClient",
    "RequestRefusedError",
    "RosterClient",
    "Subscription",
    "UnavailableError",
]
