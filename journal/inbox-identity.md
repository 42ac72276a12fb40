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

The watermark and the file times grew into four kinds of side file: the watermark, copy markers, `lost-watermarks`
and lists of host runs. They still skipped entries after a filesystem rollback, and after any copy they refused every later cursor.

## Cursors that no disk reuses

The mistake was to detect the restore. A boot after a rollback has the same disk as a boot after a power loss, so **cursors without gaps
must repeat**. Gaplessness was given up, and the side files were deleted.

| Option | Result |
|---|---|
| The time as the cursor, resuming at the next higher one | Never refuses. But a share that moves to a machine with a slower clock issues lower cursors, and clients skip them. Rejected. |
| A random boot number in the high bits | Does not increase across boots, or exhausts 53 bits. A machine snapshot that includes memory repeats it. Rejected. |
| No gaps while one launcher can vouch for the disk | A client that relies on that would work until the first resume. Rejected. |
| The time in microseconds, looked up by equality | The clock only makes cursors unique. An unknown cursor proves that its entry is lost, and is refused. **Built.** |

With the clock behind the inbox, "the last cursor plus 1" would repeat exactly. The step is then random, up to 2^26, so
a lost cursor matches a new one, or the value before it, with a probability of about 2^-24.

Three uses of the old numbering are kept. A small `after_cursor` is a count of entries, which is also what stored cursors of earlier releases are.
`cursor - 1` still reads from that entry. The field `ordinal` has no gaps, and the audit checks it as it checked cursors.
The commands do not count past the entries of the earlier release: such a number may be a stored cursor of a lost disk, and a repeated entry
does less harm than a skipped one.

**Wrong guess:** that `inbox_id` need not change after a restore with `cp`, which was the documented procedure. A client that waited for the change
was refused for ever, and one that retried a send after the restore of a running node's copy sent it twice without a warning.

| Option | Result |
|---|---|
| Change `inbox_id` when a client presents a lost cursor | That client is refused first, and a mistyped cursor makes all others read again. A retry presents nothing but its key. Rejected. |
| `ADDRESS.inbox-checkpoint`, with the newest shown cursor and keyed message | Exact for the restore of one node. **Built.** |
| The inode number of `nodes/` in that file | Exact for the documented `mv DIR OLD && cp -a BACKUP DIR`, and reads no file time. **Built.** |

What remains is a rollback of all files that keeps that inode number. The node then has the same input as after a power loss at the time of the
copy, and a request carries nothing that it could miss. Cursors cover that case, and so does `boot_ids` unless the copy is from the boot of the send.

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
