# Repair implosion

## The problem

Repair airtime should follow what is missing, not how many readers miss it.

## The measurement

`python benchmarks/repair_implosion.py` settles a generated valley of 260 radios for 900 s, forks
it, pauses 0, 10, 50 or 200 random radios for 60 s, and resumes them together. It counts repair for
300 s. A radio has caught up when it shows the statuses that were written during its pause.

A local request or reply counts whole. Any other frame counts by the share of its content that is
requests, backfills, digests or complete records. The root's repeats of a status are not counted: they
are sent whether or not anything is missing.

Two sums are reported, because frames in rounds are concurrent. *Transmit time* adds up all senders,
and is what batteries pay. *Channel time* is the time with any repair on the air, and is what other
traffic pays.

## The result

At 5d156b5, in simulated time:

| Seed | Paused radios | Requests | Local replies | Transmit time (s) | Channel time (s) | Median catch-up (s) | Within 120 s | Behind after 300 s |
|---|---|---|---|---|---|---|---|---|
| 1 | 0 | 19 | 13 | 22 | 16 |  |  |  |
| 1 | 10 | 40 | 27 | 43 | 22 | 25 | 100% | 0 |
| 1 | 50 | 123 | 42 | 88 | 28 | 25 | 100% | 0 |
| 1 | 200 | 521 | 48 | 257 | 31 | 20 | 100% | 0 |
| 2 | 0 | 34 | 28 | 30 | 16 |  |  |  |
| 2 | 10 | 46 | 32 | 37 | 18 | 45 | 90% | 0 |
| 2 | 50 | 142 | 50 | 86 | 24 | 45 | 100% | 0 |
| 2 | 200 | 39 | 27 | 33 | 17 | 45 | 100% | 0 |
| 3 | 0 | 58 | 33 | 44 | 21 |  |  |  |
| 3 | 10 | 144 | 59 | 88 | 27 | 45 | 90% | 0 |
| 3 | 50 | 277 | 76 | 150 | 32 | 40 | 100% | 0 |
| 3 | 200 | 607 | 92 | 298 | 41 | 30 | 100% | 0 |

![Repair against the number of paused radios](../docs/images/repair-implosion.png)

**Catch-up no longer depends on the number of readers; airtime still does.** With 200 paused radios,
repair takes 0.9 to 1.5 times the channel time of 10, and 0.9 to 6 times the transmit time.

The late repeats of each status do the catching up, and this pause is short enough for them. A reader
that was away longer, or that missed a message, depends on requests, which take minutes: in
`tests/protocol/test_rounds.py`, radios that were paused for 400 s can need more than 300 s.

## What was tried with records

Seeds 1 to 3, with 10, 50 and 200 paused radios:

| Design | Caught up within 120 s | Behind after 300 s |
|---|---|---|
| At 50da36d: four sends of a status in consecutive rounds, then only requests | 0% in all nine cases | all |
| The same four sends, with gaps of 0.5, 3 and 9 rounds | 90 to 100% | 0 to 2 |

Requests alone failed because their budget is shared: each radio got one in 65 rounds. That keeps the
airtime flat, and the readers pay in waiting.

For a missed message, 10 of 80 radios were paused for 60 s and for 400 s, one run each at a43ff4c.
Over half of the requests were lost, and a message older than 90 s took two exchanges: one for its
head, one for its body. Each row includes the changes above it.

| Change | Radios without the message after 300 s |
|---|---|
| None | 3 and 4 |
| A reply to a summary carries a ring's last entry for 900 s | 3 and 2 |
| Near requests use the message slots, not the report slots | 1 and 2 |
| Near frames aim at a margin of 28 dB, not 22 | 0 and 0 |

A patch with these three and several other changes raised the message p99 of the first 1,500 s of
`millbrook` from 63 to 90 s in one run, so milder values were kept.

## With the earlier log design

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
