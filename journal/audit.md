# What the live audit found

## With slotted gossip

The figures are `acknowledged_message_lost`, `earlier_write_shown`, `message_reordered`,
`confirmed_write_lost` and `false_gone`. `crew` ran at speed 12 and `district` at 4. None converged.

| Commit | `crew` 1 | `crew` 2 | `crew` 3 | `district` 1 |
|---|---|---|---|---|
| `c73fc30` | 0, 11, 3, 0, 0 | 1, 27, 11, 20, 0 | 3, 12, 6, 0, 0 | 3, 8, 0, 47, 266 |
| `9942469` | 1, 10, 0, 0, 0 | 2, 9, 2, 0, 19 | 7, 20, 2, 0, 0 | 7, 7, 0, 0, 276 |

**The lost writes were the live runtime's fault.** Each boot reset a node's wall clock to the real
time, although it runs at mesh speed, so a wiped owner's later status had the lower stamp. The lead is
now stored. Deriving it from `mesh-time` would fail, because that file lags behind the clock.

**The backlog.** I replayed the faults and sends of `crew` 1 in virtual time. **Wrong guess:** with
five frames in each window, I blamed collisions, but a stronger backoff changed little. At `9942469` a
repeater decodes 355 of 539 windows, and already holds 60% of the messages in them. Its turns of 88
bytes echo 1.1 entries each, so senders repeat what has arrived. One seed each; none converges:

| Change at `9942469` | Delivered |
|---|---|
| None (`c73fc30`: 0.844) | 0.659 |
| A stronger backoff in windows | 0.697 |
| Relays borrow more turns | 0.736 |
| A radio with overdue messages relays | 0.813 |
| Turns of 160 bytes; of 240 | 0.843; 0.939 |
| Turns of 160 bytes, and that radio relays | 0.941 |

**False gone reports** had two causes. In a replay of `district`, no relay decoded any of one radio's
14 frames in 750 s, although its neighbours did. In `crew` 2, a wiped owner needed 690 s to raise its
epoch. In `crew` 3, a wiped owner adopted an old status while 24 nodes held the later one, and two wiped
readers showed it.

**Review of the checker's changes.**

| Change | Verdict |
|---|---|
| `bf5cb6c`: a restarted reader may show an older position or telemetry | Reverted. The writes have a provable order, and the reader has its disk. |
| `bf5cb6c`: both ends lost the later write | Kept, although the design's "never displaces" has no such exception: neither end has a trace of the write. Narrowed to an owner whose disk lacked it at the republication. |
| `bf5cb6c`: each overtaking message is announced or undetectable | Kept, and given a test. |
| `1633811`: deliveries of one instant are no knowledge | Narrowed to those that follow the overtaking message. |
| `840133e`: no 120 s limit above 80 nodes in the fault search | Kept. It is looser than promise 5, which the checker still reports as missed. An excessive backlog still fails its seed. |

I tried two fixes for the first row on 100 tiny seeds. An owner that withholds republished rows is safe,
but 8 more seeds miss convergence. A reader that stores each shown row is safe with no further miss.

## With the record protocol

**A false `silent_loss`.** The audit excused an overtaken message only if it arrived during the same
boot of the reader. Two that arrived after a plain restart, in the same inbox, counted as lost. It now
looks at every boot with that disk. A reader that is wiped before the late message arrives still counts
as a `silent_loss`, although the message reached its next disk in most of the traced cases.

**A false `acknowledged_message_lost`.** `crew` has a channel with one subscriber, whose own message
to it reaches no inbox. The check now requires a recipient.

**Open.** In one run, a reader ended the quiet period with a message held behind an entry that
no disk had, without a gap notice. The sender had been wiped and was running. The cause is not known;
the suspects are the shared budget of searches, and the rule that repair postpones the timeout.

**Why overtaken messages are late.** With no other fault, a partitioned reader of `crew` gets a wiped
sender's acknowledged message 5 to 145 s after the heal (40 trials, median 20 s). In the audit it took
up to half an hour, presumably because it shares repair with the backlog of 128 messages and 90 boots.

**An unheard sender** with 128 pending messages took 13% of the air in rounds, because some entry was
due in every round. A pause after each frame, by the total of unacknowledged sends, did not end when
the sender was heard again. It now uses one round in five while its oldest entry has failed six times,
and takes 3.6 to 6.1% (six senders).

## A review of the checks' exceptions

Looking through a reader's later boots is as strict as before: a late message from the same disk is
still `message_reordered`, and a test now shows that. The check for a recipient counted only nodes that
had connected, and now counts all. The exception for walk-ins was too wide: it excused every refusal,
also after the sender had used that walk-in's key. It now ends with the first accepted send.

## After a restart of all nodes

`district` and `millbrook` ended the audit with thousands of false gone reports. **Wrong guess:** a
third or more of the frames were shifted, so I suspected a fall back to carrier sense, or live timing.
A live `district` without the audit's load recovers from a restart in 480 s at speed 12. In virtual time
with that load it stays in rounds, but sends 6 to 13 frames a second instead of 2.7, and 8% of the views
are not `alive` after 1,000 s. Without the load it takes 360 s. So the traffic that follows the restart
is the cause; which requests make it up was not traced.

## With the earlier log design

**Problem.** Every `make audit` run on `crew` (4 of 4 at speed 12) ended in congestion collapse: after
one sender's backlog of 128 messages and a few restarts, 692 to 831 of 1,024 copies had not
converged after 8 quiet minutes, with 20 to 197 false gone reports. In virtual time the same load
showed the cause: offers took up to 391 s of airtime in 200 s. Everything except offers of messages
had a ration, so each node retried 250-byte offers that jammed the blocks which would confirm them.

**Options.** A token bucket, charged for each message offer that contains a retry. The figure is the
airtime of offers in seconds, over 2,000 s with that backlog, 20 restarts and a restart of all
nodes, for seeds 1, 2 and 3.

| An empty bucket holds back | Mesh's share, burst | Offer airtime |
|---|---|---|
| Nothing | | 622, 1,113, 520 |
| Retries | 0.4, 2 s | 642, 937, 562 |
| Retries | 0.2, 1.5 s | 588, 715, 491 |
| Retries and forwards | 0.4, 2 s | 636, 587, 472 |
| Retries and forwards (chosen) | 0.2, 1.5 s | 701, 774, 438 |

The last four are within each other's noise, and only the chosen one was tried live. There, seeds 1
and 2 left 333 and 54 copies unconverged. Unsent own messages still bypassed the bucket and took the
retries with them; closing that gave 174 and 66, and no false gone report. Speed adds to the
collapse: without the bucket, seed 1 at speed 5 left 326. Promise 5 is still missed.

A sender that no node hears still takes 18% of the air (49% before), mostly in offers of its own
row. Denying those the first-attempt discount changed nothing; the unrationed turns are the suspect.

On the reference `crew`, seeds 1 and 3 have the same figures as before; seed 2's
message p99 goes from 4.7 to 5.7 s, and its convergence from 14 to 21 s.

**Wrong guess.** `acknowledged_message_lost` and `silent_loss` looked like lost data. In the one run
that was examined, each such message of the wiped sender was on at least 3 disks, and those that
were followed arrived within 30 more mesh minutes of a resumed mesh, the overtaken ones out of
order. The checks stay as they are, because a client cannot tell that from a loss.

**The auditor's own fault.** With 640 nodes, its reconnecting threads starved the restart of the
mesh for a quarter of an hour. They now wait until the launcher is ready.

## One auditor for all live meshes

Tests and runs on several machines had a second recorder and checker, which knew nothing of late
deliveries. The audit could not replace it as it was, because it assumes that it makes every write and
applies every fault.

| Option | Result |
|---|---|
| Let the audit drive remote machines | It would need its own remote execution, and cannot cut a machine's power. |
| Require a scenario without writes | It could not audit `thousand` during its burst. |
| Attach to a running mesh, and apply only the checks that need no faults | **Chosen.** |

Two strengths of the old checker moved into the audit: a write is recorded before its request, so a
killed auditor leaves no unexplained value; and a poll after a restart is compared with the subscription
before it. A planted defect also showed that `unwritten_value` judged only the first value of a version.

## Checks for late deliveries and lost disks

Two excuses are gone: a restarted reader may no longer show a restored owner's old text, and a reordering
across a lost disk needs a reset notice first. Two cases that used to fail now pass, as the promises
allow: a marked delivery after a justified gap notice, and a message that is overtaken after a reset
notice at a reader that then loses its own disk.

A reset notice is not demanded after every wipe. An owner that hears of its earlier session can prove the
order, and a client cannot see whether it did.

The first `crew` run with these checks, on the protocol of wire version 3, had 17 `earlier_write_shown`, 10
`gone_forgotten` and 71 `last_write_not_shown`. Five earlier runs of that protocol had been called clean.
That run had a position staleness p95 of 22 s when steady and 174 s under faults, a message delay p99 of
9 and 57 s, and converged in 107 s (copies) and 224 s (messages). At `910c24b`, `district` and `millbrook`
both had `acknowledged_message_lost` and many `false_gone`, and neither converged.

## Two checks that were stricter than the promises

| Check | What the promise allows | What is still required |
|---|---|---|
| `last_write_not_shown` | A gone report that says that a write is missing | It says so until the status arrives, and the status does arrive. |
| `message_reordered` | A reset notice after the overtaking message, at a reader that knew no earlier message | The sender's disk lacked the overtaken message, which is marked and follows the notice. |

Excusing every flagged gone report was rejected: a protocol could always set the flag. One `crew` run (seed 106, speed 8) then had 25 and 6 documented
exceptions of these kinds. It still failed, for a wiped owner that showed its own earlier telemetry, which no promise allows.

A gap notice from 0 had excused all messages of earlier sessions, even those numbered above its range. It no longer does.
