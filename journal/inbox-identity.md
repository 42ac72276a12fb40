# Inbox entries and their identity

## A restored disk reuses cursors

A client resumed with `inbox_id` and a cursor. A restored database keeps its id and then refills the
same cursors, so the client skipped entries that it had never seen. A database cannot tell that it is
an old copy, so the evidence must come from outside it.

| Option | Result |
|---|---|
| A new `inbox_id` at every boot | Detects everything, but every existing client rereads its whole inbox after each restart. Rejected. |
| The inode of a file | `cp` over an existing file keeps it. Rejected without building it. |
| The change time of a file | A filesystem snapshot keeps it, and a move to another disk changes it, so it was first rejected. But it detects every restore by copying, and a false alarm only costs a second read. **Built**, beside the watermark. |
| A watermark file beside the database | Existing clients are right after any restore of one node's database. Blind if the whole data directory is restored, since the file goes back too. **Built.** |
| The client names its last entry (`after_received_at`) | Exact after any restore, and a client that read only the common prefix rereads nothing. Needs a change in the client. **Built**, and documented first. |

The watermark is synced when a client is about to see a new cursor, not at delivery, so a node without
clients pays nothing while it runs.

## The reset notice is a `gap`

API version 1 promises that the inbox has `message` and `gap` entries, with consecutive cursors.

| Option | Result |
|---|---|
| A third `type` | A client that decodes by type, or reads `first_number` of whatever is not a message, fails at the first reset. |
| A third type, hidden unless requested | Cursors skip, and the loss is silent for old clients. |
| A `gap` with an empty range and `is_reset` | An old client reports that something from this sender was missed, which is true enough. **Chosen.** |

For the same reason expiry is the flag `is_expired`, not a fourth state. It also is not a step in the
order of states: a receipt can still follow it.

## The send time

The protocol gives an age in mesh time, and a mesh can resume at another `--speed`. Each inbox row
therefore stores the speed of its delivery. With the speed of the current launch, `sent_at` of an old
entry would change at a restart.
