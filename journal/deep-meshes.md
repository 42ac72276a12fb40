# Deep meshes: a routing tree with rationed airtime

## Sketches, congestion control and reservations

**Problem.** 222 of 10,000 seeds of the fault search failed, nearly all on convergence, and 183 of them
had 13 to 80 nodes. The data is small: a brief record has 7 bytes, so 80 rows take 5 s of a relay's
airtime, and 80 complete records after a common restart take 15 to 25 s. A mesh has 430 s for that.

**Where the air went.** A ledger of the first 100 s of the final quiet, over 200 mid-sized tuning
seeds: a node had 50% of the channel in use around it, 31 points of it by relays. Relays' bytes were 31%
requests, vectors and repaired entries, 22% complete records, 19% headers, 15% short records and 9% new
messages. A parent received 60% of its children's frames.

Four experiments, outside the product, bounded what any one cure could gain:

| On 200 mid-sized seeds | Failed | Mean convergence |
|---|---|---|
| As it was | 97 | 141 s |
| No faults | 42 | 63 s |
| An oracle that defers a frame while its receivers hear another | 84 | 117 s |
| A duty cycle of 30% for radios | 91 | 139 s |
| No rounds | 95 | 137 s |

So collisions were not the first cause. Traces showed these classes:

| Cause | Cure | Test in `tests/protocol/` |
|---|---|---|
| A leaf answered a different digest with vectors of 65 bytes. They collided, and used up its ration for minutes, so its own row waited too. | Sketches in the relay's frames; a leaf sends an excerpt. | `test_leaf_asks_for_a_missed_message_in_a_short_frame` |
| Equal rations for all leaves starved the few that needed the channel, yet did not stop a crowd. | A congestion level that the relay measures. | `test_relay_throttles_a_crowd_of_hidden_leaves_...` |
| Several holders, hidden from each other, answered one relay at once, in long frames. | Grants. | `test_leaf_hands_its_parent_a_backlog_under_grants` |
| Leaves destroyed 10 to 16% of the frames between two relays. | Windows. | None of its own |
| An entry that had left the ring was new again at each echo, and circulated as urgent without end. | `Rings.add_entry` refuses it. | `test_evicted_entry_is_not_new_again` |
| Every reader flooded one epoch floor or correction, up to 78 copies in 100 s. | A doubling interval. | `test_floods_of_one_epoch_floor_grow_rarer` |
| A node kept a parent that had been out of range for 100 s, and stale costs made loops of relays. | A cost for silence; a check of the ancestors. | `test_silent_parent_...`, `test_route_that_leads_back_...` |
| Restarted owners' records repeated up to three stamps of 6 bytes, and were complete more often than the reader needed. | References, shared stamps, and a form for each requester. | None of its own |
| Every node took a suspension of rounds for an absence, and its request suspended them again. | `Absence.note_suspension`. | `test_blank_node_is_repaired_once_...` in `tests/field_faults/` |

**Steps.** Failed tuning seeds and mean convergence, with none counted as 300 s. "Chains" are the slowest
chains and canyons of up to 12 nodes. The sets changed twice, so compare only within a block. Each row
includes those above it. A change redraws every collision: differences of 4 seeds are noise.

| Step | Mid-sized | Chains |
|---|---|---|
| Start | 76 of 160, 138 s | 40 of 100, 137 s |
| Sketches; a second ration for a leaf's own requests | 86, 156 s | 27, 105 s |
| Start | 60 of 120, 144 s | 39 of 80, 154 s |
| Sketches, congestion level, grants, exact forms | 55, 137 s | 26, 124 s |
| Spaced floods; relays wait by their parent's level | 49, 129 s | |
| Frames of 190 bytes; a relay's ration ignores its leaves | 50, 127 s | |
| Start, with other work merged; the mid-sized seeds that took over 60 s | 80 of 110, 209 s | 28 of 50, 161 s |
| All of the above, the slot for bids, references, and the two routing rules | 66, 176 s | 22, 141 s |
| Every relay samples; higher levels; no blind repeat of a row for a relay | 63, 165 s | 20, 129 s |
| Windows | 62, 168 s | 16, 112 s |
| The final rules | 63, 162 s | 12, 97 s |
| For comparison: the oracle, added to the second row of this block | 44, 128 s | 4, 44 s |

Without faults, the second block went from 25 to 15 failed seeds. Switched off alone, grants between
relays cost 7 of 60 chains. The slot for bids, the check of the ancestors and the cost for silence each
cured a traced case, but none changes the totals by more than the noise.

On the fresh seeds 400,001 to 410,000, with the other changes of the same period, 181 fail. The protocol
of commit `cd0c2a8` fails 254 of the same cases. By size: 45 to 29 up to 12 nodes, 75 to 47 up to 29, 49 to
34 up to 49, and 85 to 71 above.

**Wrong guesses.**

- That cheaper summaries would lower the load. They raised it from 50 to 61%: every leaf now saw exactly
  what it lacked, and said so. Exact knowledge needs congestion control with it.
- That a delay with an exponentially growing density suits requests. If no answer cancels them, they
  all fall at the end of the window. It stays only for volunteers.
- That a relay should not throttle leaves whose frames it hardly accepts. In a true collapse it accepts
  none: 40 radios of equal power, all hidden from each other, got 3% through. A test found that.
- That the congestion level could replace the leaves' ration everywhere. `millbrook` under
  `cells-contention` collapsed: 67% delivered instead of 99.9%, with 11 times the radios' airtime. Above 250
  members the ration is back. In runs of 1,100 s on seeds 1 and 2, a share of 25% for all leaves delivered
  99.9% and 75%, and the chosen 10% delivered 100% and 99.7%. That mesh is still worse than before the
  redesign: on seed 2 it had 100%, a message p99 of 271 s instead of 371 s, and 9,910 false gone reports
  instead of 37,529.
- That too many relays were the cause. An oracle that removed stale children left 49 failures at 49.

**No gain**, each tried alone on 110 or 120 seeds: a lower or higher share for relays, shorter frames
after failures, longer release windows, fewer beacons, larger base sketches, shorter batches, earlier or
later volunteers, leaves that defer to a busy parent, and a longer report delay.

**Still open.**

- **Hidden relays.** A granted frame arrives 75 to 90% of the time, but only about one relay frame in ten
  is granted; the others arrive about 60% of the time in a busy mesh. The oracle row is the bound. The next
  design is a token that passes along the tree while the load is high, so that every long frame is granted.
- **The uplink of a crowd.** 70 reports take 25 s in slots, and over 100 s by random access at a load that
  does not collapse. The 40 hidden radios above need about 700 s after a common restart. A relay should
  poll its leaves.
- **Bursts of hundreds of messages in a chain of radios.** At 8% duty, 128 entries take a radio 12 s
  of airtime, or 150 s, for each attempt once its burst allowance is spent.
- **Rounds.** On 134 valleys and chains that may use rounds, 63 fail, and 51 with rounds disabled.
  Suspending them at a demand of 45 s instead of 70 s gave 59.

## Version vectors and open requests

**Problem.** A request went to one named neighbour with hashes of buckets. A hash does not say which
side is ahead, so each difference cost three or four frames, over links that lose half of them.

**Chosen.** One byte for each address, in a request that any neighbour may answer. The table gives
failed seeds of the fault search and mean convergence, with no convergence counted as 300 s. "Chains"
are its chains and canyons of 6 to 12 nodes; "medium" are 128 cases of 13 to 80 nodes under carrier
sense. These are tuning seeds, the sets grew over time, and each row includes those above it.

| Step | Chains | Medium |
|---|---|---|
| Start (42 medium cases, on both protocols) | 16 of 208, 31.6 s | 31 of 42, 211 s |
| Cautious link estimates and new link costs | 13 of 208, 30.6 s | |
| Version vectors and open requests | 28 of 621, 21.2 s | 68, 159 s |
| Short records in tiny meshes too | 23 of 621, 18.2 s | 66, 152 s |
| Replies at once; receipts and searches wait for repair | 16 of 621, 15.2 s | 61, 146 s |
| Rations by measured load; near relays suppress each other | 7 of 418 | 63, 139 s |
| Larger rations | | 53, 123 s |
| Only two sends of a message bypass the ration | 16 of 1,004, 14.7 s (20, 16.5 s without) | |

Vectors did not replace liveness ranges: without the ranges, 27 medium cases had false gone reports
instead of 5.

**Rejected.** Time slots by depth in the tree, against hidden terminals. For routine frames only,
chains went from 12 to 5 of 418 failures at the same mean, and medium cases from 55 to 52: too little
for a second clock. For all frames, chains had 19 failures and a mean of 26.7 s, and the canyon's tree
fragmented. No gain either: a hold-off after a request, frames of 100 bytes, one complete record
instead of two, and deferring to a sibling's request.

**A wrong guess** was that the generated canyon ran under carrier sense. Early in a run its root knew
so few repeaters that it heard most of them, and started rounds. For its first 400 s the root now
presumes that 70% of the roster's repeaters are alive.

**Still open: capacity.** Under carrier sense, the share of failed medium cases rises with size: 11%
at 13 to 19 nodes, 33% in the thirties, 58% in the forties and 92% from 60. Most of the traced ones
converge in 40 to 200 s without faults. A busy relay's parent receives 20 to 55% of its frames.

## The record protocol before version vectors

A generated canyon of 106 nodes and a handheld chain of 83, seeds 1 and 2, `--in-process`. These are
the seeds that were tuned on. The first chain row ran in rounds; the others with `cells-contention`.

| Step | Mesh | Delivered | Message p99 (s) | Position p95 (s) | False gone |
|---|---|---|---|---|---|
| Every relay sends a row 4 times and an entry up to 3 times | Canyon | 83%, 88% | never | 4,099, 4,109 | 6,476, 5,420 |
| | Chain | 92%, 96% | never | 2,883, 3,089 | 1,265, 1,469 |
| Repeat until the adjacent relays are heard with it; batch rows; repeat rows only below 30% load | Canyon | 100% | 588, 175 | 2,566, 1,538 | 4,365, 6,187 |
| | Chain | 100% | 382, 224 | 1,160, 2,184 | 1,755, 1,470 |
| Liveness ranges; a repeat waits for the next relay's batch; 2 copies for leaves in a crowd | Canyon | 100% | 401, 205 | 1,026, 905 | 1,542, 930 |
| | Chain | 100% | 165, 595 | 460, 614 | 3, 15 |
| The final rules, on seeds 3 and 4 | Canyon | 100% | 678, 235 | 989, 877 | 1,561, 310 |
| | Chain | 100% | 134, 339 | 647, 550 | 2, 230 |
| Rejected, seeds 3 and 4: batches every 0.14 report delays instead of 0.08 | Canyon | 100% | 1,023, 85 | 1,279, 677 | 3,184, 703 |
| | Chain | 100% | 432, 13 | 592, 560 | 21, 0 |
| Rejected, seeds 3 and 4: relays' share 0.55 instead of 0.75, and 8 liveness ages | Canyon | 100% | 372, 23 | 1,438, 808 | 4,845, 1,069 |
| | Chain | 99.9%, 100% | never, 52 | 963, 681 | 7, 4 |

None of these runs converges, and messages and positions are slower than under the log design below, on other
generated meshes.

A frame reaches its sender's parent only about half of the time, mostly because of hidden terminals.
Blind repeats made it worse: relays' rows were 70% of the canyon's airtime. Sending once is no answer
either, since nothing then survives 15 hops. The next relay's own transmission is a free
acknowledgement, but only if the repeat waits for it; at first a repeat was due after 3 to 6 s and the
next relay's batch after 9 s.

A liveness range keeps a hundred owners alive for a few bytes, whereas their rows take 700. It carries
the age of its oldest evidence, so each hop ages it, and it patches only a few hops past the last row.

Wrong guess: that limiting row repeats to a quiet channel would help small chains by itself. In the
tuning seeds it did not; the acknowledgement rule did.

Next: give adjacent repeaters alternating time slots, which would remove the hidden terminal on the
backbone, and choose parents by measured delivery instead of received power.

## With the earlier log design

Rounds need a sequencer that hears most repeaters. A 15-hop canyon, crews behind other handhelds and
radios with no repeater have none. All of them collapsed: the canyon of 106 nodes delivered 52% of
its messages and the chain of 83 nodes 55%, with position p95 above 4,000 s.

**The result is partial.** Meshes of up to 40 nodes work well. Larger deep meshes mostly deliver every
message, but they miss the convergence mark, often report owners falsely gone, and some canyons
still collapse.

### Figures

`cellmesh generate` with the seed shown, then `cellmesh run --in-process`, on default settings. The
seeds were not tuned on. The first figure is at commit `da62b13`. The one in brackets is from just
before the last two fixes to requests, and shows how much a small change moves one run.

| Mesh, seed | Delivered | Message p99 (s) | Position p95 (s) | Convergence (s) | False gone |
|---|---|---|---|---|---|
| Canyon, 90 radios, 21 | 97.5% (100%) | 254 (169) | 2,041 (456) | never (never) | 5,069 (1,546) |
| Canyon, 90 radios, 22 | 100% | 52 (156) | 181 (223) | 293 (285) | 0 (39) |
| Handheld chain, 80 radios, 21 | 100% | 92 (182) | 302 (280) | never (never) | 520 (252) |
| Handheld chain, 80 radios, 22 | 100% | 49 (173) | 208 (224) | never (289) | 193 (187) |
| No repeaters, 60 radios, 21 | 100% | 78 (29) | 220 (122) | 135 (110) | 0 (0) |
| No repeaters, 60 radios, 22 | 100% | 49 (52) | 286 (145) | never (289) | 45 (0) |
| No repeaters, 12 radios, 21 | 100% | 18 (5.2) | 0 (0) | 1 (14) | 0 |
| Valley, 20 radios, 21 | 100% | 4.1 (4.1) | 1.5 (1.5) | 7 (8) | 0 |
| Valley, 40 radios, 21 | 100% | 11 (19) | 52 (51) | 83 (65) | 0 |
| Valley, 60 radios, 21 | 100% | 9.5 (9.5) | 85 (85) | 129 (103) | 0 |
| Valley, 100 radios, 21 (rounds) | 100% | 12 | 38 | 114 | 0 |

No run has a safety violation or a late gone report, or exceeds a duty mark. Shortly before these
runs, two other canyons (seeds 1 and 11) collapsed to 94% and 93% delivered; they were not run again.
Of the 187 fault-search cases with up to 12 nodes among seeds 1 to 200, 14 failed before this work
and 6 fail now: all on convergence, and one also with a false gone report.

### What was tried

Most steps were judged on traces of 1,500 s, by the number of nodes with complete tables and of
owners in the log. They were added in this order, several at a time, so no gain is known by itself.

| Step | Outcome |
|---|---|
| Open rounds: slots for radios, then carrier sense for forwarders | The collapse above. Removed without tuning. |
| Carrier sense as in `v0.1.0` | Collapse. 17 of 106 canyon nodes had complete tables. Up to 10 radios relayed each block in the chain, since every failed request took a new lease. |
| A tree: custody from hop to hop with confirmations, leases only on the parent | Still a collapse; a third of the repeaters' offers arrived. |
| Rations, and quiet periods around each block | Chain and sixty stable, canyon not. Cutting the radios' ration by 5 did nothing. |
| Confirm an offer even when its forward must wait | A bug: only 28 of 800 offers had been confirmed. |
| Forwards clocked by blocks; backpressure from a struggling parent; no rows until the logs of the boot have merged | No clear gain in the canyon. |
| A server parks a request for what it lacks too, and answers when that arrives | The first canyon with all 106 tables complete. Before, a repair waited up to 35 s at each hop, and nodes discarded their tables. |
| A node that is behind rarely offers its row; weak links cost half more | Two more canyons kept most of their tables. |
| Rows that have been unlogged longest go first; 28 blocks of undo records | Far owners still went missing. |
| Heartbeats every 200 s, own retries within 25 s | False gone on canyon seeds 12 and 13: 84 and 4,713 to 0 and 1,648. |
| A report delay of 2 to 3 s an owner, instead of 1 to 1.5 | No clear gain. |
| The large tree's rules from 41 nodes, instead of 49 | Two valleys of 43 nodes: position p95 17 and 186 s to 50 and 50 s. |
| Rounds with 2 to 4 repeaters | Valleys of 43 and 64 nodes: p95 14 to 20 s, but a worst reader of up to 1,092 s. The chain: 88% delivered. Not adopted; promising for valleys. |

The wrong guess was that low average load suffices. The canyon failed with repeaters at 6% duty. One
repeater that hears 35 radios is locked on their frames so often that it loses 6 long frames in 10,
and everything behind it starves.

### What to try next

- Move the sequencer to the middle. The canyons that failed for longest had it at or near one end.
- Send congestion feedback to the sequencer. It now sees only its own load and the roster's size.
- Give the backbone time that radios never use, as phases do in a valley.
- Let a reader use a snapshot that is ahead of its position, instead of discarding it.
