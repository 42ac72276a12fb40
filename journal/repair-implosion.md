# Repair implosion

## The problem

Repair airtime should follow what is missing, not how many readers miss it.

## The measurement

`python benchmarks/repair_implosion.py` settles a generated valley of 260 radios for 900 s, forks
it, pauses 0, 10, 50 or 200 random radios for 60 s (about 7 blocks), and resumes them together. It
counts requests and replies for 300 s. Parity is not counted: it is sent whether or not anything is
missing. A radio has caught up when it shows the statuses that were written during its pause.

Two sums are reported, because frames in rounds are concurrent. *Transmit time* adds up all senders,
and is what batteries pay. *Channel time* is the time with any repair frame on the air, and is what
other traffic pays.

## The result

At 9793be3, in simulated time:

| Seed | Paused radios | Requests | Replies | Transmit time (s) | Channel time (s) | Median catch-up (s) | Within 120 s | Behind after 300 s |
|---|---|---|---|---|---|---|---|---|
| 1 | 0 | 199 | 147 | 235 | 63 |  |  |  |
| 1 | 10 | 177 | 179 | 254 | 65 | 40 | 90% | 1 |
| 1 | 50 | 545 | 456 | 630 | 70 | 100 | 62% | 6 |
| 1 | 200 | 2279 | 587 | 1105 | 53 | over 300 | 15% | 121 |
| 2 | 0 | 101 | 81 | 106 | 37 |  |  |  |
| 2 | 10 | 188 | 193 | 239 | 40 | 85 | 90% | 0 |
| 2 | 50 | 359 | 356 | 434 | 41 | 80 | 96% | 0 |
| 2 | 200 | 1076 | 505 | 675 | 40 | 85 | 86% | 3 |
| 3 | 0 | 182 | 84 | 132 | 35 |  |  |  |
| 3 | 10 | 198 | 147 | 202 | 40 | 55 | 80% | 1 |
| 3 | 50 | 447 | 374 | 476 | 45 | 125 | 50% | 2 |
| 3 | 200 | 1537 | 579 | 850 | 43 | 110 | 61% | 26 |

![Repair against the number of paused radios](../docs/images/repair-implosion.png)

**Channel time is flat; transmit time is not.** With 200 paused radios, repair takes no more of the
channel than with 10, but 2.8 to 4.4 times the transmit time. Catch-up gets slower, and misses the
2 minutes of promise 5 at every size: for 10 to 20% of 10 radios, and 14 to 85% of 200.

## The first measurement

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

## What was tried

Seed 1 at 3c78933, one run each, for 10, 50 and 200 paused radios:

| Change | Transmit time (s) | Median catch-up (s) | Behind after 300 s |
|---|---|---|---|
| None | 215, 516, 956 | 60, 100, 190 | 0, 6, 58 |
| A server that lacks the block stays silent, instead of sending its newest | 256, 571, 846 | 80, 80, 120 | 0, 3, 22 |
| That, and a repair round every 2 rounds instead of 4 | 199, 488, 987 | 65, 80, 175 | 0, 0, 40 |

Neither makes it flat, and one run each cannot separate them from noise. More repair rounds did not
help 200 readers, so the limit is not the number of reply slots.

## What to try next

Each reader names its own server, and all servers answer in the same slots, with different blocks.
With 200 of 260 radios paused, most named servers lack the blocks too. The sequencer could instead
learn the oldest missing block from the repeaters' poll answers, and have the second pass carry
parity over that window until the demand ends. Seven missed blocks would then cost about seven
passes for any number of readers, with no requests.
