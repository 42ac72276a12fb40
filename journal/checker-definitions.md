# How the checker reads the promises

## Problem

The metrics are defined in prose, and a checker can be wrong in two ways that are both hard to see:
it passes a broken protocol, or it demands something that no protocol can do. The rule used here:
take the strict reading, and relax it only with an argument that the nodes lack the
information to comply. Each
relaxed case is still counted and printed under its own key.

## Evidence that the checker is right

- Each kind of violation has a hand-built history with that defect, and the nearest legal one.
- A second implementation steps through every second and every pair with Python sets. It agrees on
  all timing metrics and gone reports for 200 random histories, with events on whole seconds so
  that ties at the 120 s, 300 s and 930 s limits are common. Both were written from the same reading
  of the definitions, so this finds coding errors and not misreadings. The misreadings below were
  found by running real protocols under faults.

## Readings that had a choice

| Question | Options | Choice |
|---|---|---|
| Is a node "running" between a shutdown request and its stop? | Yes: readers that obey the notice then have a missing copy, as stale as the owner's first version, for up to 30 s. | No. The session has ended. |
| Does an inbox entry "hold" a message? | Only store records: lenient for catch-up, convergence and gap notices, since radios keep bodies in memory. | Yes. |
| Must the 120 s of a catch-up be to one holder? | One holder starts the clock later. | Any holder. |
| A pair that is served before its catch-up clock starts | Count 0, which dilutes the percentiles. | Excluded, and the share is printed. |
| Are sessions compared for each cell or each owner? | For each owner: an old status must stay readable beside a new position, so this fails a correct reader. | Each cell. |
| Shown epochs never decrease | Across a reader's restart: a wiped, clockless owner and a restarted reader share no knowledge of the old epoch. | At first within a boot, now on one disk of the reader (see below), plus a check that an owner raises its epoch on one disk. Version order holds across restarts regardless. |
| Convergence | The latest time at which each copy first became current misses a copy that goes away again. | The first instant at which all are current together. |
| No samples | `null` already means infinity. | 0 with `sample_count` 0. |

## Wrong guesses

1. **"Partitioned for 15.5 minutes" was first taken literally.** With overlapping partitions a reader
   returns to the main group and learns recent evidence of an owner that left later, although the
   two never shared a group. The `churn` scenario contains this: 41 such reports with a flooding
   baseline. The checker now propagates the time of the newest possible evidence through the
   groups, and calls a report late only 15.5 minutes after that.
2. **A message that its sender never synced was exempt from the loss check,** to cover a crash during
   the sync. A protocol that never syncs a body then escaped the check: a baseline that delivered
   6.4% of `churn` had no silent loss. Now only a sender that stopped within the 10 ms is exempt.
3. **"The reader knew of the message" used its first holding ever.** The fault search found a reader
   that had been wiped since. It now uses the current disk.
4. **Every acknowledged message was expected to get its own gap notice.** When wipes destroy every
   copy, nobody can name its session. Any later notice for that sender now stands for it.
5. **One unavoidable order violation was expected; there are more.** Two branches of one disk that
   never hear each other have no order that frames or disks could reveal. The first version exempted them
   only after a clock fault on that node, since a working wall clock does order them. But a node
   cannot know that its clock works, and letting the clock overrule epochs would make an ordinary
   restore unsafe under a stepped clock. They are now exempt whatever the clock. The cost is real: an
   older value can replace a newer one there.
6. **Any gone report within 120 s of a shutdown was taken as holding the notice.** On an overloaded
   `churn`, timeouts fall into that window by chance, and one of them made every other reader late. A
   report now counts only after some node has accepted a frame that the owner sent since.
7. **What the sender knew at the send was assumed to reach the reader.** Wipes can destroy every entry
   that names an earlier session. The reader then gets a gap notice, and a carrier can still bring a
   message of that session later. This exemption is weaker than the others: a protocol could avoid
   it by naming all earlier sessions in every message, at a large cost in airtime.

## The second reading: what a person sees

The first checker passed six small scenarios with a wrong or misleading answer. They are now in
`tests/cases`. These are the same histories of the rooted protocol under both checkers:

| Scenario | First checker | Now |
|---|---|---|
| `distant_repeaters` | Delivered 100% | 20%; the truck is cut off for 54.5 minutes |
| `marginal_link`, seed 3 | No samples | 10% |
| `restore_with_connected_holder` | No violation | `epoch_decreased`, `later_write_displaced` |
| `wipe_and_restart_before_rejoin` | 2 exempt cases | Those two kinds, and `acknowledged_write_lost` |
| `wiped_sender_reorder` | 1 exempt case | `message_reordered` |
| `wiped_sender_silent_loss` | No violation | `loss_without_gap_notice` |

The mistake was the rule at the top of this page. "The nodes lack the information" was judged by
what the protocol stored, not by what it could store, and it excused silence where a notice was
possible. Wrong guess 5 was itself wrong: the clock decides only where nothing else can, so it
overrules no provable order.

| Question | Rejected | Choice |
|---|---|---|
| A later write displaced at a reader that lost its disk | Exempt it: the promise names old and empty disks. | A violation. If the owner's disk is old too and no holder is near, a node can comply only by not showing the republished value. |
| An epoch that falls at such a reader | A violation: the value is truly newer, and sessions order by boot. | Epochs compare on one disk of the reader. |
| Had the later run heard of the earlier write? | Compare the epochs: an epoch taken from a clock can be higher without any contact. | Follow the disk through snapshots. It has heard if it ever held the write, or raised its epoch above it within a boot. |
| Was a clock set? | Derive it from the clock actions: an action and a boot at one instant have no order there. | Record each boot's reading; 2020 or later is set. |
| When is a reset notice due? | Whenever the reader knew any earlier session: after a restore within that session, nothing tells it from a restart. | When the reader's disk knew a session or message that the sender lost. It is enforced only where a message is overtaken or skipped, because a sender that recovers its whole ring has a provable order again. |
| What does a reset notice stand for? | All earlier messages: one notice would excuse any reordering. | Those that the named session's disk lacked. It does not end a catch-up, so a message that a connected node holds is still expected. |
| A stated age | Exact: a slow clock loses 72 ms an hour, and the history records a delivery after its sync. | 20 ppm and 50 unpaused ms of tolerance. |
| When is a copy stuck? | Only while other readers have a newer version: that misses an owner that stays gone everywhere. | That for an outdated copy; the owner's version is enough for a missing one. The limit is the gone timeout. `crew` and `district` have 0 pairs, `slow_modem` 64, and the first 1,600 s of `millbrook` seed 3 have 31,383. |
| Is a stuck copy broken or missed? | Broken: the value is old but true. | Missed, and a failed soak seed. |

Another wrong guess: the test of `marginal_link` first expected every message. The link is below
sensitivity and passed 2 of 20, so that measures retries and not the gap notice. The test now drives
one end into range after the last send. The rooted protocol then delivers 19 of 20.

## Why a trace replays the channel

Recording a cause for each frame and node would tax every run for a question that few runs get.
Recomputing one frame alone would copy the reception rules, and would miss locks, which chain back
through earlier frames. So a subclass of the medium replays the recorded frames, and each traced
frame's receivers are compared with the recorded ones.
It reproduced all 12,535 frames of `district` and all
7,205 of that `millbrook` run. Replaying to their last frames took 0.7 s and 0.5 s.

## Cost

Three alternating runs on a loaded machine, in seconds:

| Command | Before | After |
|---|---|---|
| `check --jobs 1` of that `millbrook` run | 3.3, 3.9, 4.5 | 4.6, 4.6, 5.0 |
| `run district --protocol flood --duration 1200 --in-process`, which records frame subjects | 17.2, 17.2, 12.3 | 16.4, 15.1, 11.8 |

The cost of recording is below the noise.
