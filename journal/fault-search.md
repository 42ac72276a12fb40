# The fault search

## Design

A fault is a generator that acts on a stepped simulation and yields delays. Scripts overlap freely,
and each has its own random stream, so `--reduce` can drop one without changing the others. Writing
the faults to `events.csv` was rejected: it cannot express a crash at a disk operation, a crash
0.1 s after an acknowledgement, a one-way link or an injected frame.

Most cases have 3 to 12 nodes, because a wrong answer needs few nodes and many faults. The aim was
1 CPU second a seed; the mean is 1.8 s for these, and 4.9 s over all sizes.

Convergence is judged only in the final quiet. Periodic writes stop early in half of the cases,
because a new position every 30 s hides a repair that does not work.

## With slotted gossip

A seed reproduces only at the commit whose message names it, because every change moves the frames.
Each row below is one run, and the changes are cumulative. Differences of a few seeds are noise.

| First 200 `tiny` seeds | Unbacked acknowledgement | Avoidable gap | Missed convergence |
|---|---|---|---|
| As first written | 35 | 10 | 26 |
| Held copies, recovered links, inventories | 0 | 14 | 23 |
| Parity only for unknown sessions | 0 | 8 | 15 |
| Gap timeout only without a prospect | 0 | 0 | 16 |
| Entries before requests | 0 | 0 | 12 |
| Parent failures by evidence | 0 | 0 | 16 |

### Wrong answers

| Seeds | Cause | Rule |
|---|---|---|
| 174 and 34 more | A write of a session that is not the held one was stored, but not reported | Report every stored version |
| 122, 56 | `KeyError`: an unacknowledged receipt was evicted | An unacknowledged entry is in the store |
| 5, 36, 127, 1417 | Repair took longer than the gap timeout | It runs only while the sender is away or reset, nobody returns, and no old message is on the air |
| 126, 159 | A direct message was given up for lack of its sender's key | It waits for the key |
| 148, 200 | A wiped sender's message overtook those that it had recovered | Link to recovered messages and to what they name |
| 112 | One reset notice stood for two sibling sessions | One for each |
| 227, 1421, 1621 | A gap or a dropped link looked like a lost disk | Mark late, keep the link, or omit a confirmed message |
| 226 | A write on a new mesh clock lost to an older one | Compare by the wall clock |
| 500120, 500295, 500299 | A restarted reader showed a row from an older disk | Store the shown ticks |
| 90, 213 | A node with a lagging clock accepted a replay | A frame that moves the clock gives only the time |
| 1000 | False gone: every beacon of a relay on a later clock collided | Announce the clock in report slots too |
| 1055 | Late gone: only radios heard a shutdown | They offer a notice that its owner repeats |

With the prospect rules, a gap timeout of 8 laps gave no avoidable notice on 400 seeds, as 20 laps
did, and 27 instead of 30 missed convergence.

### Convergence

Most failures in small meshes were livelocks, not a lack of airtime.

| Seeds | Cause | Rule |
|---|---|---|
| 91, 105, 115 | A two-sided difference needed up to 14 round trips | One inventory of short hashes |
| 36, 130, 6 | Parity took 85% of the turns for a difference that it cannot repair | Count and delegate only what it carries |
| 25, 230 | Offers were dropped just before the window | They last for five rounds |
| 229, 182 | A former relay, or an auditor, ignored digests of what only it held | Whoever holds entries of a scope compares it |
| 1256, 1620 | Repeated requests starved an entry's last fragments | Serve requests in rotation |
| 28, 1131 | An entry was repeated for ever, because its echo was missing or ignored | Echo an owner; end custody |
| 1034, 1148 | Two repeaters shared their turns, so they never exchanged sites | Probe while sites are missing |
| 159, 1055 | Audits spent the duty cycle and the tokens | Back off, and share them |
| 212 | Rows left room for one fragment in a turn | The backlog goes first: 14 instead of 19 of 28 hard seeds |

These had no measurable gain:

| Change | Missed convergence | Kept |
|---|---|---|
| Borrowing free colours, alone | 12 to 11 of 39 | Yes; 9 with backlogged radios as relays and later fixes |
| Suppressing equal requests and inventories | 12 to 14 of 30 | Yes, as a bound |
| Requests and a shorter lease after a merge | 19 to 19 of 28 | The requests |
| A weight of 0.03 for unchanged rows | 19 to 18 of 28 | No |
| Echoes of old entries before rows | 27 to 32 of 48 | No |

### The checker and the tests

If an owner's restored disk and a reader's wiped disk both lack a write, their inputs equal those of
a run without that write, so no protocol can keep the older one from showing. That now counts as
unordered after a disk loss. Excusing a reader's plain restart for rows as well was wrong: the review
reverted it, and the reader now stores a floor. A late message may also be covered by a reset notice
for some overtaking messages, and be undetectable for the earlier ones.

The limit of 480 s for a message behind a lost one is restored. Six regression tests required
behaviour of the rooted protocol that late delivery replaces: no gap notice while a group is silent,
no acknowledgement without a stream's first entry, no delivery after a gap, no overtaking across a
lost disk (two tests), and a particular forwarding frame. They now require the notices, the late
delivery or the delivery itself, within the same time limits.

### Still open

Meshes of 30 nodes or more seldom converge: 80 of 91 cases miss their limit, although the largest
backlog of any failed case needs 18 s of airtime. In the traces:

- after a heal, 12 to 16 relays share 6 colours, and each new relay fetches every channel's history;
- three to seven offers and retries collide in each window;
- a radio relay's turns are lost at its parent, whose side then gets few rows of the chain behind it
  (1320, a false gone report);
- the margin of a marginal link is estimated from the frames that arrive, so radios keep such parents
  (1102, 1249);
- unchanged full rows fill the turns of a quiet mesh.

Merging the grid of `68830fd` made small meshes worse. Of the first 120 `tiny` seeds from 500001, 3
fail at `97ca41b`, 16 at the merge `78248d3`, and 16 with the stored row floors as well. Five tests
of tests/soak fail from the merge on, with or without the floors.

### Wrong answers of seeds 500001 to 500600

Each rule has a test that fails without it, in tests/protocol/test_session_order.py or
tests/soak/test_regressions.py. The seeds reproduce at `97ca41b`, and those with a mark (*) at `66aa9d6`.

| Seeds | Cause | Rule |
|---|---|---|
| 500189 | The wait for a live sender ended after 15 minutes | No limit while the sender is heard and provably holds the message |
| 500149 | The dropped link to a confirmed direct message was the only one between two sessions: a false reset and a reordering at wiped readers | A session's first message to a channel keeps that link |
| 500311 | A gap beyond the ring covered the start of a session, and so hid the previous session, whose repair was under way | Such a gap waits like one within the ring |
| 500285 | A reset notice for the lost session, or a gap notice, suppressed the one for the new session | Only a session with a delivery, or a provably earlier one, needs none |
| 500449* | A reader showed a row, crashed before the session was synced, and then showed a lower epoch | Sync a session before its first cell is shown; the cost in wall time is not measured |
| The audit | The late mark compared a send time with another session's last delivery | Store which sessions are earlier, by links and by times |
| By reading | A reader that had ever lost a disk confirmed and dropped a restored sender's direct message | The link of 500149 replaces that omission |

"Provably holds" needs one more rule: a restored sender that recovers a message of its own history
starts a new history. A session then holds every message of its history that it links to.

At `56de098`, of the 568 cases that are not `large`, 103 fail and one of them, 500429, has a wrong
answer. These seeds were tuned on. Of 164 fresh `tiny` cases from seed 600001, 4 fail, none with a
wrong answer. The causes below are not fixed, even where their seeds now pass because the frames
have moved. The checker has no exemption for them.

| Seeds | Cause | Why it stays |
|---|---|---|
| 500349 | Avoidable gap: no evidence of a connected sender reached the reader for 465 s | The reader's inputs equal those of a run in which every holder is dead, where the later message must arrive. Every finite timeout has such a run. |
| 500529* | Avoidable gap: the sender was wiped, and a radio's copy came 9 s after the bounded wait ended | The same. |
| 500211*, 500450, 500515 | Loss: the reader knew nothing of the sender's lost disk, and repair had not brought the message by the end | The reader has nothing to give a notice for. Only faster repair helps. |
| 500474 | Reordering: a gap covered the only message that links to the previous session, whose last message came later | Decidable, if every message names the earlier sessions, at about 5 bytes for each. |
| 500429* | Reordering: both ends were wiped. The sender had recovered only messages to others, so the reader got no reset notice. | Decidable with one header bit for a lost disk. |
| 500557 | An owner that lost two disks adopts the row with the higher mesh stamp. The later write had the stamp of a young mesh clock. | Decidable only if rows name their clock or have a wall-clock stamp. |

Rejected without a run: a gap notice just before the late delivery of 500474, which would satisfy
the checker and tell the user nothing; and a new history at each raised epoch for 500429, which
gives up the proof that the sender holds its messages from before the raise.

The wait stays bounded where the reader has no proof: after a second restart of the sender, for a
session whose history is unknown, and for a direct message that the reader may have confirmed
before its own restart. The one late gone report of the run at `97ca41b` is not traced.

### Wrong answers of seeds from 4000000

Each row is one search of fresh `tiny` seeds. All but that of 900 were stopped by hand; those below 5000000 are counted to their last failure.

| First seed | Commit | Seeds | Failed | Messages | Cells |
|---|---|---|---|---|---|
| 4000000 | `7be78c5` | 1,350 | 49 | 4000302, 4000587 | |
| 4010000 | `b99e3a5` | 1,642 | 66 | 4010595, 4012037 | 4012071 |
| 4020000 | `eb33d81` | 2,566 | 91 | 4020646 | 4020034, 4020927 |
| 4030000 | `ca0e0e7` | 1,896 | 59 | 4031590 | 4030053 |
| 4040000 | `5324ed2` | 900 | 30 | 4040410, 4041110 | |
| 4050000 | `cd7f921` | 2,599 | 78 | 4052100 | |
| 5000600 | `1ef3e87` | 2,267 | 73 | | |
| 5004000 | `caeb64b` | 464 | 15 | 5004482 | |
| 5005000 | `2862fc7` | 1,010 | 28 | | |
| 5007000 | `e5d928c` | 1,655 | 55 | 5008991 | |

| Seeds | Cause | State |
|---|---|---|
| 4000302 | [Two superseded sessions of one epoch](bug-restore-looks-like-restart.md) | Fixed |
| 4000587 | [An old wipe of the sender](bug-gap-notice-after-old-wipe.md) | Fixed |
| 4031590 | [A restart of the reader](bug-gap-notice-after-reader-restart.md) | Fixed |
| 4020646, 4210604 | [The only holder is a weak radio](bug-gap-notice-without-request.md), which needs minutes for the fragments of one message | Fixed |
| 4041110 | [The sender restarted every 6 s](bug-boot-loop-accrues-no-airtime.md), and so sent no frame for 768 s | Fixed |
| 4040410 | Two holders at the end of a chain of radios [had not offered the message](bug-gap-notice-without-request.md) 413 s after the heal | Fixed |
| 4010595, 4012037, 4052100, 1133387 | The reader holds messages of a lost disk, and still waits for their predecessors when the run ends. Unfinished repair renews that wait, and so does any old message on the air. | [Open](bug-overtaken-message-is-withheld.md) |
| 5004482 | [A lost session that the reader knew only as an ancestor](bug-restore-looks-like-restart.md) | Fixed |
| 5008991 | The reader holds the message, and still waits for its predecessors | [Open](bug-overtaken-message-is-withheld.md) |
| 920720 | At `ca0e0e7` it only misses convergence | Not traced |

### Planted bugs in slotted gossip

`python -m tools.planted_bugs.search --seeds 100` at commit `6d0be8e`. The second bug has since been
replaced by an acknowledgement on a differing digest, which is not measured.

| Planted bug | Seeds to find it | Found as |
|---|---|---|
| acknowledge a message that no other node has synced | 1 | `ack_without_second_holder` |
| acknowledge a message on the echo of one fragment | 1 | `ack_without_second_holder` |
| acknowledge a cell that no other node holds | 1 | `ack_without_second_holder` |
| forget the version floor within a session | 1 | `version_regression` |
| show a copy from before the reader's boot | 43 | `late_gone` |
| use a row without proof of its session | 1 | `ack_without_second_holder` |
| trust a higher epoch without proof of order | not in 100 | |
| refresh the age of a relayed row | 52 | `late_gone` |
| report an owner gone one minute late | 43 | `late_gone` |
| never raise the epoch after a wipe | 10 | `stuck_copy`, `no_convergence` |
| never adopt a later write from a lost disk | 43 | `later_write_displaced` |
| let a republished row displace a later write | 43 | `later_write_displaced` |
| store an inbox cursor that is one message behind | 1 | `message_duplicated` |
| skip a gap without a notice | 47 | `loss_without_gap_notice` |
| give up a missing message at once | 3 | `avoidable_gap_notice`, `message_reordered` |
| never report a lost disk | 52 | `message_reordered` |
| overwrite an unacknowledged message | 47 | `unacknowledged_message_evicted` |
| do not link a session's messages to the previous session's | 1 | `false_history_reset` |
| accept a replayed frame | 2 | `replay_accepted` |
| ignore a difference between digests | 1 | `stuck_copy`, `no_convergence` |

## Planted bugs in the rooted protocol

`python -m tools.planted_bugs.search --seeds 300`, at commit `a9d3f3b`; the two rows with a mark (*) at
`f04a6f0`. A seed that fails without the bug does not count.

| Planted bug | Seeds to find it | Found as |
|---|---|---|
| acknowledge a message before the second holder syncs it | 1 | `ack_without_second_holder` |
| acknowledge a cell that no other node holds | 1 | `ack_without_second_holder` |
| forget the version floor within a session | 2 | `version_regression` |
| show a copy from before the reader's boot | 1 | `version_regression` |
| let a fix vouch for the whole row after the reader's boot | 38 | `version_regression` |
| use a short record without proof of its session | 8 | `unstored_value`, `unwritten_value` |
| trust a higher epoch without proof of order (*) | 21 | `old_session_preferred` |
| refresh the age of a relayed row | 10 | `late_gone` |
| report an owner gone one minute late | 10 | `late_gone` |
| never raise the epoch after a wipe | 3 | `false_gone`, `no_convergence` |
| republish a stored value as a new write | 15 | `unwritten_value` |
| let a republished value displace a later write | 7 | `no_convergence` |
| store an inbox cursor that is one message behind | 1 | `message_duplicated` |
| skip a gap without a notice | 11 | `loss_without_gap_notice`, `no_convergence` |
| overwrite an unacknowledged message | 49 | `unacknowledged_message_evicted` |
| do not link a session's messages to the previous session's | 4 | `message_reordered` |
| accept a replayed frame | 5 | `replay_accepted` |
| ignore a difference between digests in rounds (*) | 130 or fewer | `no_convergence` |
| ignore a difference between version vectors | 1 | `no_convergence` |
| accept a message before the first entry of its stream | 36 | `slow_convergence` |

**Two of these finds are doubtful.** Any change to the protocol can tip a marginal seed into late
convergence, and the republished value and the early message were found only that way.
`tests/soak/test_regressions.py` fails on the early message. Two bugs in short records survived as long
as tiny meshes sent only complete records.

The two marked bugs first survived 300 seeds. Their new cases draw from a separate random stream, so
that the other seeds keep their cases.

- **The higher epoch** needs a reader that sees a wiped owner's new session first and its old one
  second. `bring_old_session` does that in a tenth of the cases. With a random reader it found nothing
  in 6 cases; in the one that was traced, the reader was out of range of the old session's holders.
  With the owner's nearest neighbour, and a longer old session, it found the bug in 5 of 13.
- **The digests** matter only in a mesh that stays in rounds, which faults suspend. A star of 15 to 24
  nodes, with at most two faults and one node cut off until the quiet, does. Only the 7 such cases of
  the first 300 seeds were run: 5 fail only with the bug, and seed 86 converges late without it.

With the log design, at `359bcab`, 16 of 17 bugs were found within 175 seeds. The skipped gap and the
overwritten message first survived 40 seeds. Rings rarely overflowed, and never at a sender that was
cut off, so `wrap_counter` now does both more often. An unauthenticated frame type survived 1,000
seeds; the envelope no longer has such a field.

## With version vectors

Seeds 1 to 10,000 were the tuning set; [deep-meshes.md](../alternatives/journal/deep-meshes.md) has the steps, and
[missing-messages.md](../alternatives/journal/missing-messages.md) the fixes to message order. Before them, 16 of 930 tiny and
31 of 42 medium seeds failed. On fresh seeds it is now 48 of 9,443 and 147 of 312.

- **One replayed frame gave a wrong version.** Its false age made an old session seem to start with the
  current one. A frame's evidence now counts only if its counter has kept time with the previous
  frame's. Two replayed frames at their original interval still pass (seed 4515, at the time).
- **The exemption for replays** covered every owner. It now covers the sender, unless a second replay
  follows on the same link.

## With the record protocol, before version vectors

Seeds 1 to 500 (468 tiny, 21 medium) were the tuning set. Each row includes those above it. Changes
within a row were made together, so none has a figure of its own.

| Step | Tiny failures | Medium failures | Mean tiny convergence |
|---|---|---|---|
| As first written | 20 | 15 | 19.4 s |
| Go-back-N for own entries; epoch floors first in a frame; rationed queries; no repeats under load | 11 | not run | 12.9 s |
| Higher costs for weak links; relays answer searches; rows take turns with items | 7 | 12 | not recorded |
| Ranges with a length; one budget for searches; an exhausted root resigns | 7 | 14 | 12.1 s |

Later steps were judged on the 208 canyons and chains of 6 to 12 nodes among seeds 1 to 1,000, where
nearly all tiny failures are. Repeats driven by acknowledgement ([deep-meshes.md](../alternatives/journal/deep-meshes.md))
took them from 20 failures to 11. A higher cost for failed parents gave 15, and with fewer copies for
leaves 12. Differences of that size are noise: any change redraws every collision.

Seeds 2,001 to 3,000, which were not tuned on, at commit `85a3f26`. A seed can have several findings.

| Size | Seeds | Failed | Slow convergence | No convergence | False gone | Loss without a gap notice |
|---|---|---|---|---|---|---|
| Tiny | 926 | 17 | 12 | 5 | 1 | 1 |
| Medium | 48 | 27 | 13 | 14 | 6 | 2 |
| Long | 26 | 0 | | | | |

There was no other finding. The tuning seeds still show an occasional avoidable gap notice or late gone
report. In the one loss that was traced, repair of a wiped sender's old stream was still under way at
the end of the run. Of the 17 tiny failures, 15 are chains or canyons of 7 or more nodes.

`cellmesh soak --seeds 400` at commit `a695379` has 14 failing seeds, among them one avoidable gap
notice, one loss without a gap notice and one late gone report. One live audit of `crew` near that
commit converged, mostly late, and had one `silent_loss`: a message from its sender's previous disk
arrived 700 s after a later one. The audit before the suspension of rounds had two safety findings and
left 171 of 1,024 copies unconverged.

Tried without gain: spreading replies over 3 s and forwards over 3.5 s, because a prompt reply was seen
to collide again and again with a hidden relay's forward (16 failures of 208).

What the search found:

- **A livelock after a wipe.** A node refuses the frames of a wiped neighbour until that neighbour
  has its epoch floor. The floor had normal priority, so a node with pending messages never sent it,
  and never accepted the acknowledgements that would have emptied its queue.
- **Receipt queries jammed a mesh of five.** Each sender flooded 4 queries every 4 s, ahead of repair.
- **One missing entry was answered with 32,** because a requested range had no length.
- **A radio as root used up its duty cycle** and kept the role, which held 17 radios to 10 bytes a second.
- **The root took a relay's pass of its own short record as an acknowledgement,** although the relay
  could not resolve it (`ack_without_second_holder`). Its own record is now always complete.
- **Rounds repair badly in a small mesh.** See [carrier-sense.md](../alternatives/journal/carrier-sense.md).

The test of a message behind a lost one relied on a sender transmitting a later entry before an
earlier one was acknowledged, which go-back-N prevents. It now makes the hole by stopping the only
other holder. Its assertions and timeout are unchanged.

The test of 1,000 identities, an expected failure under the log, now passes.

## With the earlier log design

### What it found

In the protocol, most with a test in `tests/soak/test_regressions.py` or `tests/field_faults/`:

- Meshes of 7 to 11 nodes saturated the channel for good. Nodes that were behind the log forwarded
  everything, the sequencer dropped the duplicates silently, and the retries escalated.
- A radio sequencer spent its airtime budget on its own blocks and then ignored every request.
- A new sequencer handed over to the silent repeater that it had just replaced.
- Two writes with equal epochs were ordered by their random session ids.
- A wiped sender that learned of its old messages did not order its next one after them.
- The cases in [missing-messages.md](../alternatives/journal/missing-messages.md).

In the checker: order was judged against what a reader held before its own wipe. Three further
outcomes turned out to be undecidable for any protocol; docs/guarantees.md lists them.

In the search itself: it replayed frames that a node had received but rejected, and reported the old
value that followed as a violation. That is the documented effect of an undetectable replay. The
search now tells the two kinds apart from the history and injects both.

### Convergence in small chains

This is the open failure. On 134 canyon and chain seeds of 6 to 12 nodes, with the changes
cumulative unless noted, and no convergence counted as 300 s:

| Change | Failed | Mean convergence |
|---|---|---|
| The routing tree as first written | 39 | 88 s |
| Alone: no repeats of empty blocks | 41 | 85 s |
| Drop stalled tables after about 35 s instead of 300 s; no snapshots from a server that is behind | 35 | 80 s |
| Keep a snapshot that is ahead of the tables; no receipt queries while catching up | 35 | 76 s |
| Replies of 255 bytes; report delay at most 2 s a node | 29 | 69 s |
| One repeat of a block instead of two | 21 | 60 s |
| Ask only neighbours nearer the sequencer | 21 | 55 s |
| Instead of that: no repeats | 21 | 52 s |
| Instead of that: repeaters without children relay fewer blocks | 25 | 56 s |

Less traffic helped nearly every time, because a chain's middle node hears two neighbours that
cannot hear each other. What remains is structural: every node needs every block, and one that
drops its tables must fetch them hop by hop. The next design to try, for meshes whose rows fit in a
few frames, is to skip the log and exchange whole rows between neighbours.

### A thousand identities

The log's tables keep the rows of gone owners. When 1,000 walk-in radios pass one reader a second
time, each fetches those tables, the only repeater exhausts its airtime, and a message takes more
than 120 s. That field-fault test is marked as an expected failure; with 20 identities it passes.
Expiring gone owners from the tables is the fix, and is not built.
