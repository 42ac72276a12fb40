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
| Shown epochs never decrease | Across a reader's restart: a wiped, clockless owner and a restarted reader share no knowledge of the old epoch. | Within a boot, plus a check that an owner raises its epoch on one disk. Version order holds across restarts regardless. |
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
