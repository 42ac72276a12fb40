# The fault search

## Design

A fault is a generator that acts on a stepped simulation and yields delays. Scripts overlap freely,
and each has its own random stream, so `--reduce` can drop one without changing the others. Writing
the faults to `events.csv` was rejected: it cannot express a crash at a disk operation, a crash
0.1 s after an acknowledgement, a one-way link or an injected frame.

Most cases have 3 to 12 nodes, because a wrong answer needs few nodes and many faults. The aim was
1 CPU second a seed; the mean is 2.5 s.

Convergence is judged only in the final quiet. Periodic writes stop early in half of the cases,
because a new position every 30 s hides a repair that does not work.

## Planted bugs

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
