# When a reader gives up a missing message

## Problem

Messages enter an inbox in order, so a missing one holds up the later ones. It may be gone for
good: unacknowledged when its sender's disk was wiped, or wiped at every holder. Two requirements
conflict. A held message must arrive within 2 minutes of quiet, and a gap notice for a message that
a connected node holds is a safety violation. A reader cannot tell "nobody has it" from "the holder
has not answered yet". The fault search found every case below.

## Order without a preface, and holders that answer late

| Observed | Change |
|---|---|
| A message was acknowledged while its preface was still only on the sender's disk. After a wipe, its stream had no place in the order. | No node stores, acknowledges or relays a message before entry 1 of its stream. It waits in memory. |
| A whole stream was lost with its preface, which was the only link between its neighbours. The checker excused the reordering. | A preface names up to six earlier streams, and the exemption is removed. |
| A holder's answer of several entries was still queued when the reader gave up. | The holder first sends a FOUND notice of a few bytes, which restarts the timeouts. The timeout is at least 50 s, and does not end within 15 s of repair. |
| A wiped sender reported messages lost that its neighbours held. | Outside large meshes, it fetches its own entries back. |

## With the record protocol

The chosen rule below still holds, with the root in the sequencer's role and flooded notices in place
of log entries. A flood costs a frame at every relay and can draw an answer from every holder, so the
searches themselves became the main cause of congestion. These changes were measured in groups; see
[fault-search.md](fault-search.md).

| Observed | Change |
|---|---|
| Entry 2 arrived without its preface and the sender died, so the message waited 15 minutes. | Go-back-N by frame, under carrier sense: a frame starts with the oldest unacknowledged entry. It was rejected below for its repeats; limited to one frame, and to 2 entries after 3 failures, it sends less than before. Rounds do not have it. |
| In a mesh of 33 radios, every leaf answered each MISSING notice with 6 entries, twice. | A leaf answers only a relay's notice, once. No search starts while repair of that ring progresses. All searches draw on one budget, 0.2 s for each member. |
| Each search for a lost range flooded MISSING and then LOST. | A reader that has heard LOST repeats LOST. |
| A holder's answer waited in a queue while the reader counted notices (`avoidable_gap_notice`). | The answer to LOST is urgent at the holder and at each relay. A range is abandoned after 4 notices instead of 3. |
| A mistake: leaves also ignored other leaves' LOST notices, and one holder never heard the relay's. | Every holder answers LOST. |
| A reader abandoned a preface and delivered its stream before an older stream that it held (`message_reordered`). | A stream with a lost preface goes after the others, except that of the sender's latest known session. |

Still open: a gap notice rests on silence. If the only link to the holder loses nearly every frame for
a minute while the checker counts it as connected, the notice is avoidable.

## With the earlier log design

### Options

| Rule | Result |
|---|---|
| Track a sender's first missing entry only. Give it up 75 s after its sender reports it lost, or after 2 h of silence. | Each lost entry cost its own timeout, in sequence, so seeds with several wipes did not converge in 300 s. A message behind a hole waited 2 h if its sender had died. |
| Track all ranges at once. Presume a range lost after 8 unanswered notices and 300 s. | 6 of 374 tiny seeds had an avoidable gap notice. In congested chains the answer was on its way or in a block that the reader had missed. Announcing every range at once, with 6 entries supplied for each, added to that congestion. Giving up a preface also lost the order of whole sessions. |
| **Chosen.** Give up only after a LOST notice, from the sender, or from the sequencer once the sender is gone. Count notices only while the reader has every block. Announce later ranges only after the first goes unanswered. Carry a preface with its messages. | 3 of about 750 tiny seeds, all in chains whose replication had collapsed at the time. A message behind a hole waits up to 15 minutes if its sender dies. |

Time is the cheaper loss. A hole needs a later message to overtake an earlier one, and the sender to
die within the 2 to 3 s before its retry.

### Not built

*Go-back-N,* in which every offer starts with the sender's oldest unacknowledged entry, would
prevent most holes. It repeats every message in a burst several times, and does nothing for wipes.

*A wall-clock tie-break* for sessions that a lost disk left unordered. It would have to overrule the
epochs, and a stepped clock would then break the ordinary restore, which is safe without it.
docs/guarantees.md has the argument. Equal epochs were first ordered by their random session ids,
which lost the newer write half of the time; now the owner keeps its value.

### Related fixes

- The sequencer dropped an entry that it had already logged, without an answer. A sender that had
  missed the block retried until its ring filled. It now gets a HELD notice.
- A radio kept a delivered channel message in its inbox but its body only in memory, so after a
  restart it could not supply it. The body now shares the inbox entry's sync.
- A sender with 50 unconfirmed direct messages queried for all of them in one audit. Now it is 4.
- Repeating the receipt whenever a message was resent, for any reader, added six receipts to each
  resend. That was removed again; a HELD or QUERY notice triggers it.
