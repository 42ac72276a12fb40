# When a reader gives up a missing message

## Problem

Messages enter an inbox in order, so a missing one holds up the later ones. It may be gone for
good: unacknowledged when its sender's disk was wiped, or wiped at every holder. Two requirements
conflict. A held message must arrive within 2 minutes of quiet, and a gap notice for a message that
a connected node holds is a safety violation. A reader cannot tell "nobody has it" from "the holder
has not answered yet". The fault search found every case below.

## Options

| Rule | Result |
|---|---|
| Track a sender's first missing entry only. Give it up 75 s after its sender reports it lost, or after 2 h of silence. | Each lost entry cost its own timeout, in sequence, so seeds with several wipes did not converge in 300 s. A message behind a hole waited 2 h if its sender had died. |
| Track all ranges at once. Presume a range lost after 8 unanswered notices and 300 s. | 6 of 374 tiny seeds had an avoidable gap notice. In congested chains the answer was on its way or in a block that the reader had missed. Announcing every range at once, with 6 entries supplied for each, added to that congestion. Giving up a preface also lost the order of whole sessions. |
| **Chosen.** Give up only after a LOST notice, from the sender, or from the sequencer once the sender is gone. Count notices only while the reader has every block. Announce later ranges only after the first goes unanswered. Carry a preface with its messages. | 3 of about 750 tiny seeds, all in chains whose replication had collapsed at the time. A message behind a hole waits up to 15 minutes if its sender dies. |

Time is the cheaper loss. A hole needs a later message to overtake an earlier one, and the sender to
die within the 2 to 3 s before its retry.

## Not built

*Go-back-N,* in which every offer starts with the sender's oldest unacknowledged entry, would
prevent most holes. It repeats every message in a burst several times, and does nothing for wipes.

*A wall-clock tie-break* for sessions that a lost disk left unordered. It would have to overrule the
epochs, and a stepped clock would then break the ordinary restore, which is safe without it.
docs/guarantees.md has the argument. Equal epochs were first ordered by their random session ids,
which lost the newer write half of the time; now the owner keeps its value.

## Related fixes

- The sequencer dropped an entry that it had already logged, without an answer. A sender that had
  missed the block retried until its ring filled. It now gets a HELD notice.
- A radio kept a delivered channel message in its inbox but its body only in memory, so after a
  restart it could not supply it. The body now shares the inbox entry's sync.
- A sender with 50 unconfirmed direct messages queried for all of them in one audit. Now it is 4.
- Repeating the receipt whenever a message was resent, for any reader, added six receipts to each
  resend. That was removed again; a HELD or QUERY notice triggers it.
