# Verifying the new core at scale

## The question

The new core is accepted when 10,000 fresh soak seeds show no safety violation, and the twelve reference scenarios no
false or late gone report on three seeds. On 32 cores, 1,100 `tiny` seeds found four safety violations of three different
causes, each in one or two seeds. So rarer ones are likely, and only a search ten times as large, with the larger size
classes, can show them. That search and the 36 reference runs need about 50 core-hours for each version of the code.

The smallest cluster that gives one answer in about ten minutes has 100 to 300 cores. The runs are independent, and
deterministic for a seed and a commit, so each failure is replayed on one machine.

## The answer

Neither condition holds. On 14 machines of 8 cores, in about an hour, the last search of 10,150 `tiny` seeds had 31 with a wrong answer.
 Of the 36 reference runs, none has a safety violation or a late gone report, and the three of `churn` have
1, 5 and 8 false ones. An earlier version had 24 on `implosion`, so that scenario is near the limit too.

On 1,000 seeds of the default size classes, the previous protocol failed 129 and gave 4 wrong answers. The new one, before its last fixes, failed 129 and gave 11.
One more seed, 310007, raised `NodeUnavailableError` [in a fault script](bug-signal-tests.md).

## Causes

| Finding | Cause | State |
|---|---|---|
| Late gone reports of walk-ins | The timeout started when the reader learned the name | Fixed |
| False gone reports after a restart | Repair brought an old shutdown notice before the evidence of the next boot | Fixed |
| `message_expired_early` | The checker did not count messages that wait for a key as part of the ring | Fixed in the checker |
| False gone reports in large meshes | A weak reader's evidence is over 8 minutes old when it leaves or returns | Open. Sending sets at a lower age gave 5 and 17 on `churn` against 1 and 5, and slower positions |
| `later_write_displaced`, `acknowledged_write_lost`, `old_session_preferred` | Writes without a wall clock, or within a second of each other, around a lost disk | [Partly fixed](core.md#open) |
| `version_regression` | A wiped owner's lack of a cell vouched for an old version | [Fixed](core.md#the-second-round-of-tracing) |
| `avoidable_gap_notice` | Three causes in the rules of waiting, and timeouts that end seconds after a heal | The three are fixed; the last is [open](core.md#open) |
| `loss_without_gap_notice` | Twice the checker missed that a message without a body was destroyed. Otherwise repair or a gap timeout had not ended with the run | The checker is fixed. Slow repair is open |

## After the leaner transport

**Question for a cluster:** do the twelve reference scenarios on three seeds, two new valleys and 10,000 fresh seeds of the fault search keep their
promises with the new transport? That is about 20 core-hours, and the development machine also has to run CI.

The same cluster answers a second question: are turns of 143 B better overall than 132 B at 640 nodes? `journal/lean-transport.md` has the answer.

The search gave 8 wrong answers in 10,080 seeds, against 31 in 10,150 before. Seeds that end without a message rose from 35 to about 60; 40 of those
have `wrap_counter`'s backlog. Requests for a dead sender's messages on behalf of others had just been stopped, but 56 of 58 fail with them too.
