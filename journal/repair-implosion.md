# Repair in rounds

catch-up.md has the later changes, and their figures.

## The problem

A reader misses about 2% of the root's broadcasts with all their passes, and 6 to 7% of the rows that
get one pass. About one reader in fifty, mostly whole crews at the valley's ends, misses half or more.
Repair must reach them without disturbing the round, and its airtime should follow what is missing,
not how many readers miss it.

The first design asked a near radio during the report slots, with a shared budget of 24 requests a
round. On `millbrook`, from 300 to 1,500 s, 16 to 34% of those requests arrived, and 43 to 57% of the
replies. Interference caused 54 to 76% of the requests to fail; weak signals at most 4%.

Unless a table says otherwise, each figure below is one in-process run, and other parts of the rounds
changed between the runs. Compare figures within one table only.

## The result

`python benchmarks/repair_implosion.py` settles a generated valley of 260 radios for 900 s and forks
it. It pauses 0, 10, 50 or 200 random radios for 60 s, during which five others each write a status
and send a message to `#all`. It counts repair for 300 s after they resume. A radio has caught up
when it has all of these. *Transmit time* adds up all senders. *Channel time* is the time with any
repair on the air, most of it at low power beside the polls.

At f03fce4, in simulated time:

| Seed | Paused radios | Requests | Local replies | Transmit time (s) | Channel time (s) | Median catch-up (s) | Within 120 s | Behind after 300 s |
|---|---|---|---|---|---|---|---|---|
| 1 | 0 | 71 | 46 | 124 | 35 |  |  |  |
| 1 | 10 | 93 | 79 | 121 | 57 | 45 | 100% | 0 |
| 1 | 50 | 223 | 170 | 274 | 91 | 30 | 94% | 0 |
| 1 | 200 | 739 | 317 | 544 | 99 | 85 | 100% | 0 |
| 2 | 0 | 66 | 49 | 90 | 40 |  |  |  |
| 2 | 10 | 95 | 73 | 133 | 63 | 60 | 100% | 0 |
| 2 | 50 | 226 | 161 | 241 | 74 | 30 | 100% | 0 |
| 2 | 200 | 795 | 209 | 480 | 81 | 45 | 100% | 0 |
| 3 | 0 | 56 | 35 | 135 | 38 |  |  |  |
| 3 | 10 | 89 | 58 | 119 | 53 | 45 | 100% | 0 |
| 3 | 50 | 229 | 184 | 259 | 83 | 50 | 100% | 0 |
| 3 | 200 | 1051 | 459 | 764 | 131 | 60 | 82% | 0 |

The same script at aa1a631, with the first design:

| Seed | Paused radios | Requests | Local replies | Transmit time (s) | Channel time (s) | Median catch-up (s) | Within 120 s | Behind after 300 s |
|---|---|---|---|---|---|---|---|---|
| 1 | 0 | 35 | 25 | 35 | 19 |  |  |  |
| 1 | 10 | 62 | 38 | 62 | 27 | 175 | 0% | 1 |
| 1 | 50 | 152 | 57 | 130 | 32 | 125 | 38% | 5 |
| 1 | 200 | 577 | 61 | 319 | 43 | 185 | 41% | 54 |
| 2 | 0 | 44 | 34 | 35 | 17 |  |  |  |
| 2 | 10 | 80 | 44 | 61 | 24 | 90 | 70% | 1 |
| 2 | 50 | 137 | 54 | 106 | 24 | 105 | 74% | 1 |
| 2 | 200 | 513 | 60 | 278 | 34 | 145 | 41% | 14 |
| 3 | 0 | 27 | 20 | 24 | 14 |  |  |  |
| 3 | 10 | 48 | 26 | 44 | 23 | 105 | 60% | 1 |
| 3 | 50 | 181 | 59 | 142 | 40 | 135 | 50% | 16 |
| 3 | 200 | 581 | 81 | 325 | 50 | 165 | 32% | 44 |

**Every reader now catches up, but airtime is not flat.** With 200 paused radios, repair takes 1.3 to
2.5 times the channel time of 10, and 4 to 6 times the transmit time. The first design used less
airtime because its budget made readers wait: up to 54 were behind after 300 s.

## Where a repair frame can go

| Option | Result | Kept |
|---|---|---|
| Report slots, below all repeaters | A report of the requester's own crew is 60 dB above the noise and drowns the frame. | Short frames, in slots to which no near owner is invited |
| Polls, at most 2 dB above the noise at the root | With 130 to 280 repair frames a round, the root received 64 to 79% of its polls, against 90 to 97% before. | No |
| Polls, at most -2 dB, and fewer frames | 80 to 93% of polls. Most that failed were among the 15% with under 10 dB at the root, which no radio can know. | No |
| Polls, with each poll's margin in the schedule (2 bits) | 87 to 94% of polls with 60 to 160 repair frames a round. | Yes |
| A repeater with no window replies in the report slots | On `churn` these frames cost 11% of the reports. | Only for messages and statuses |
| Any radio that lacks a message asks a repeater in the message slots | After the heal of `implosion`, 10 to 30 such requests a round overlapped every message, and senders waited up to 670 s for an acknowledgement. | Only for a need that is not shared, on a token: 69 requests fell to 2 in a smaller heal |
| A parent sends in any poll at full power | After the heal of `implosion`, 7 to 10 parents with stale children cut the polls to 8 to 55%. | No: children expire, and the poll's limit holds unless a known child needs more |

Choosing any neighbour with enough margin was a wrong guess. Far servers need more power, and repair
frames then drowned one another. The strongest neighbour is asked, with a penalty for age and failures.

## What to ask for

| Option | Result | Kept |
|---|---|---|
| Hashes of the heads, then ranges | Two exchanges at least. 10 of 80 radios, paused for 400 s, needed 145 to over 300 s. | After three requests in vain |
| The time since the digests last matched | A 19-byte request, and one exchange. | Yes |
| Any record that a reader cannot resolve | 80 to 150 requests a round. Most named records that were only overheard in a poll, and that no neighbour could resolve either. | No: only records of a broadcast, 5 to 50 requests a round |
| Every owner with evidence but no row | 90 to 110 requests a round in the cold start, when the root lacks those rows too. | Only once under 35% of the broadcast records are complete |
| Numbered broadcasts, and all rows of each missed one | 95 to 155 requests and 70 to 120 replies a round. Position p95 on `district` rose from 90 to between 116 and 128 s. | No |
| A neighbour replays recent rows to readers that miss over 30% | `millbrook`, 3,300 s, two seeds: worst reader p95 1,962 and 1,848 s, against 2,042 and 1,969 s. Message p99 84 and 109 s, against 63 and 101 s. | No |
| Only the changed statuses of an absence of over 3.5 rounds | The server's own row ends the reply. Accepting any reply left readers without a status for 300 s. | Yes |
| Messages and rows in one request | Progress on rows reset the attempts, so a recipient asked for 450 s a neighbour that had only a stub. | No: messages go alone, and every other request goes to a repeater |

With no repair at all, `millbrook` (3,300 s) delivers 99.58% of its messages, and `churn` (3,000 s)
97.95%. With repair they delivered 100% and 99.90%, and position p95 was 832 s against 801, and
1,516 s against 1,521.

Parity frames were not built. A typical reader lacks one or two entries of 7 to 40 bytes, so a reply
is mostly header and preamble, which parity does not save.

## When many lack the same

A node that has missed no broadcast lacks only what its neighbours lack too. Each rule below came from
a storm that was measured.

| Cause | Requests a round | Rule |
|---|---|---|
| The root dies, and every reader seems to have been absent | 110 | A silence of under 14 rounds that a new root ends is no absence. |
| A heal on `implosion` | 130, and 37 with the rule | After a change of root, radios start at 3 requests a round in all. Repeaters send hashes to the root. |
| A whole crew is weak | 5 members in one slot | A radio divides its rate by the number of near requesters. |
| Neighbours overhear a message before the root has it | not measured | A digest also matches without up to four such entries. After five digests, a holder offers the entry. |
| 200 radios resume | 950 to 1,260 in 300 s | A repeater that sees two such requests asks the root to broadcast that time again. |

With the last rule, one earlier commit needed 200, 254 and 756 requests for 200 radios, and 0.9 to 1.4
times the channel time of 10. The table above shows that it does not act reliably.
Counting requests for messages as evidence of an outage too changed nothing: 917 to 1,343 requests,
against 916 to 1,268.

## What still fails

Full runs at f03fce4, one each. "Messages only" disables every request of a reader that lacks no message.

| Scenario | Delivered | Message p99, max (s) | Position p95 (s) | Status p99.9 (s) | False gone | Catch-up p99 (s) |
|---|---|---|---|---|---|---|
| `millbrook` | 100% | 77, 381 | 786 | 159 | 1 | 0 |
| `millbrook`, seed 1 | 100% | 85, 812 | 771 | 494 | 1,443 | 0 |
| `millbrook`, messages only | 100% | 67, 551 | 976 | 2,326 | 4 | 0 |
| `implosion` | over 99.99%, not all | 130, infinite | 1,643 | 2,693 | 29,910 | 1,407 |
| `churn` | 99.69% | 351, infinite | 3,964 | 3,859 | 252,299 | infinite |
| `churn`, messages only | 99.80% | 269, infinite | 3,689 | 3,847 | 191,525 | infinite |

No run converged. Repair of rows pays on `millbrook`. On `churn` it costs a little, and the rounds are
overloaded without it too. Passing liveness ranges to weak crews has shown no gain beyond the spread
between runs.

- **A heal.** In a generated valley of 300 radios, two partitions merge 50 messages in 180 to 300 s. On
  `implosion` it takes over 1,400 s. The root's side is broadcast within 200 s, but the other
  side's entries come from one repeater, which is polled every 30 to 60 s and shares the poll with its
  rows. The next step is polls that the root reserves for a merge, spread over several repeaters.
- **Restarts.** A restarted radio needs about 9 KB of complete records in a mesh of 640. In the valley of
  300, 12 of 20 restarted radios had nearly all rows after 290 to 590 s, and the others not after 600 s.
  On `churn` these transfers saturate the side channel, and half of all repair frames are lost.
- **Convergence.** On `district` the root has the last owner's row 160 to 280 s into the quiet period.
  With one send of each row, 20 to 50 readers stay behind; with three sends and hashes of the rows,
  1 to 5 are left 120 s after the root is complete.

## The earlier log design

At 9793be3, readers asked near neighbours for the missed blocks. Requests and replies counted whole.

| Seed | Transmit time for 0, 10, 50, 200 radios (s) | Channel time (s) | Within 120 s | Behind after 300 s |
|---|---|---|---|---|
| 1 | 235, 254, 630, 1105 | 63, 65, 70, 53 | 90%, 62%, 15% | 1, 6, 121 |
| 2 | 106, 239, 434, 675 | 37, 40, 41, 40 | 90%, 96%, 86% | 0, 0, 3 |
| 3 | 132, 202, 476, 850 | 35, 40, 45, 43 | 80%, 50%, 61% | 1, 2, 26 |

Each reader named its own server, and with 200 of 260 radios paused most servers lacked the blocks too.

### The first measurement

At 4534234, for 0, 10, 50 and 200 paused radios:

| Seed | Transmit time (s) | Channel time (s) | Median catch-up (s) | Behind after 300 s |
|---|---|---|---|---|
| 1 | 210, 215, 516, 956 | 46, 56, 55, 44 | 60, 100, 190 | 0, 6, 58 |
| 2 | 370, 481, 485, 966 | 47, 50, 46, 209 | 150, 165, over 300 | 3, 10, 152 |
| 3 | 200, 226, 544, 954 | 44, 42, 45, 43 | 50, 75, 150 | 0, 5, 36 |

The first chart showed the two sums only, and its flat channel time looked like a success. It is
flat because the schedule caps it; the readers pay in waiting. So the chart has a third panel.

**Seed 2 with 200 radios was a collapse.** The radios resumed just as a handover went unanswered.
With the pause, their schedule was over 100 s old, so they fell back to carrier sense, and radios
that each heard 11 to 16 repeaters started logs of their own. Up to 8 logs competed, and the mesh
had not returned to one after 3 minutes.

### What was tried

Seed 1 at 3c78933, one run each, for 10, 50 and 200 paused radios:

| Change | Transmit time (s) | Median catch-up (s) | Behind after 300 s |
|---|---|---|---|
| None | 215, 516, 956 | 60, 100, 190 | 0, 6, 58 |
| A server that lacks the block stays silent, instead of sending its newest | 256, 571, 846 | 80, 80, 120 | 0, 3, 22 |
| That, and a repair round every 2 rounds instead of 4 | 199, 488, 987 | 65, 80, 175 | 0, 0, 40 |

Neither makes it flat, and one run each cannot separate them from noise. More repair rounds did not
help 200 readers, so the limit is not the number of reply slots.
