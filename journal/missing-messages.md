# When a reader gives up a missing message

## Problem

Messages enter an inbox in order, so a missing one holds up the later ones. It may be gone for
good: unacknowledged when its sender's disk was wiped, or wiped at every holder. Two requirements
conflict. A held message must arrive within 2 minutes of quiet, and a gap notice for a message that
a connected node holds is a safety violation. A reader cannot tell "nobody has it" from "the holder
has not answered yet". The fault search found every case below.

## Silent losses, jammed windows and slow receipts

Half of the live audits of `crew` had a `silent_loss`. A script that plays the audit's load and faults
in virtual time showed it in 3 of 16 seeds, and made the frames visible. It also counts the messages
that arrive after a later one, which is the same fault with a luckier end.

### A lost disk's messages were overtaken

A wiped sender opens a stream without links. A reader that had missed the old stream delivered the
new one, and knew of no hole until its heads were repaired, which took up to 10 minutes.

| Change, cumulative | Seeds | Overtaken | Silent losses |
|---|---|---|---|
| None | 1 to 16 | 329 | 9 |
| Holders name the unlinked streams beside entry 1; an epoch floor names them to the sender | 1 to 15 | 64 | 0 |
| A reader waits 15 s for a relay's copy; the changes to the message window below | 1 to 15 | 52 | 0 |
| The changes to gap notices and receipts below | 16 to 39 | 60 | 0 |

One live audit then had a reader whose 15 s ended while the sender was still retrying in vain. A
retry now restarts the wait, and a leaf waits 40 s.

The largest remaining groups that were traced are unacknowledged messages, which a few radios had
overheard before their sender's disk was lost.

- *Holding every first message until the digests match* was not built. Most messages of a large mesh
  are the first of their stream, and in the audit the digests differ for minutes.
- *A mutable preface* cannot work: an isolated sender does not know whether anyone heard it.
- *Ordering streams by the arrival of entry 1* needs no wire field, but puts the old stream last,
  because its entry 1 is fetched later.

The audit's one `confirmed_write_lost` remains possible: a wiped owner writes, and restarts before any
contact. A random id of the disk in each stamp would separate that from a plain restore, but not from
a restore across a wipe, and it would change the stored stamps. It was not built.

Live audits of `crew`, on a shared machine:

| Commit | Speed | Frames dropped for lateness | Runs | Safety findings |
|---|---|---|---|---|
| `71cb40e` | 12 | Up to 1% | 10 | None |
| Later, while the machine was overloaded | 12 | 9 to 31% | 14 | One `silent_loss`, three `acknowledged_message_lost` |
| `f04a6f0`, with the longer wait and the fix below | 5 | None | 6 | None |

The one lost message that was examined was on all 32 disks. It waited at its recipient behind one entry
that 31 disks had. A test then showed that a request of more than 32 bytes overlaps the last report in
every round of a small mesh, and is never heard; it now uses a message window. That is the probable
cause, but the overloaded runs were not repeated.

### One message window collapsed

The root added windows for the messages that arrived. With 7 to 13 senders in one window none arrived,
for up to 400 s, and the root heard no request that would have suspended the rounds. A sender with a
backlog sent its unsent entries first, so each collision left a hole at every reader, whose requests
then used the same window.

The root now senses each window, and a sender repeats its oldest entries. 20 radios of `crew` that send
3 messages each had all 60 acknowledged after 90 to 165 s (10 seeds); before, 8 of the 10 seeds had not
finished after 395 s. Twice the weight of a collision toward a suspension gave a mean of 138 s against
148 s, which is noise. Most of the time is spent under carrier sense.

### Gap notices in congestion

| Observed | Change |
|---|---|
| A valley with three times the message load had 70 avoidable notices. Its root reported the entries of a falsely gone sender lost. | No timeout runs, and the root presumes no loss, while the node lacks recent entries of more than three senders. The same run then had none. |
| Seed 200469: the far half of a chain was heard once in minutes. | The same while two other owners are silent but not yet gone. Counting gone owners too held a message for 30 minutes after three crashes. |
| Seed 200854: `FOUND` was sent once, and lost between two weak hops. | It is urgent at every hop, and the timeout grows with the path costs. |
| Searches were a large part of the items in these chains: 459 `MISSING` notices in 600 s. | No search starts under carrier sense while repair is heard. |

Each rule can only delay a notice. A notice still rests on silence.

### Receipts in a cold mesh

A direct message between the ends of `millbrook`, 6 to 24 s after all nodes boot. Seeds 21 to 40 were
not tuned on, except for the last row, whose fault they showed.

| | Message p50, p90 (s) | Receipt p50 (s) | Receipt later than 180 s |
|---|---|---|---|
| Before | 70, 108 | 172 | 7 of 20, 3 of them never |
| The changes below | 44, 84 | 104 | 4 of 20 |
| A pass no longer cancels the receipt that a repeater returns | 44, 84 | 90 | 2 of 20 |

- **An acknowledgement ended the path.** A repeater overheard a message before it was the sender's
  parent. When it became the parent, the entry was not new, so it sent `HELD` and forwarded nothing.
- **A receipt was retried after 7 rounds,** in the open slot, and waited 4.5 rounds at a repeater. It
  now travels like a message. In a warm `millbrook` that took its p90 from about 160 s to 88 s, for
  2% of the air, which a large mesh now spends only during its census.
- **A query needed a shown recipient,** which takes 12 minutes in a cold mesh, and came after 380 s.
- **The relays of a census miss the ends of the valley,** for several rounds in a row. A repeater that
  heard the sender now returns the receipt itself. The slow cases that were traced after that are
  senders that hear no schedule for minutes.

### The tail under rounds

Of 354 messages of `millbrook` (two seeds), 3% lost their uplink and 3% their forward, and 1 to 2% of
the readers missed the first broadcast. The rest of the delay is the round: 21 to 23 s, and 30 to 35 s
in a burst. No change to the message path can bring p99 below two rounds.

On `district`, two senders that collided in the open slot collided again in the window. The first
retry now also takes a random report slot. With the sensed collisions, p99 went from 29 and 26 s
(seeds 1 and 2) to 17 and 21 s; seeds 3 to 5 give 15, 20 and 18 s. Each run has only 110 messages.

With three times the message load, the uplink was bistable. Each row is 2,000 s, for seeds 14 and 15.

| | Delivered | p50 (s) |
|---|---|---|
| Before | 99.9%, 87.5% | 37, 93 |
| Receipts like messages (a mistake under this load) | 93.3%, not run | 69 |
| That only with one or two windows | 95.9%, 99.3% | 59, 75 |
| A region of the forward sequence may take 10 s instead of 5 | 99.9%, 99.9% | 37, 38 |

The limit of 5 s cut off the last repeaters of a region, so their senders retried and filled the
windows. A limit of 16 s was never reached.

On `thousand` (2,100 s, seeds 1 and 2), message p99 was 164 s before all this (seed 1), 83 and 199 s
with receipts as messages, and 83 and 81 s with that only during the census. A large mesh uses the
latter, so its receipts are slower again once it is warm.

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
