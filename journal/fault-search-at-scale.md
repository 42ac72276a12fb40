# The fault search on thousands of fresh seeds

**Question.** Which wrong answers does the fault search give on fresh seeds of every size, how often, and do the fixes remove them? A few hundred seeds cannot rank
kinds that show once in a thousand, and 32 shared cores run no more than that in time. So each search runs on borrowed machines, which are returned when it ends.

The second search asked the same of the first fixes, together with the whole runs of [the rules for weak links](weak-links-at-full-size.md).

The third search asked it of the frozen transport, together with the reference scenarios on three seeds and the slow fault tests, whose figures the manual gives.


## Results

Each search had 4,000 `tiny`, 320 `small` and 320 `medium` seeds of its own, a quarter of them with each set of options. The first ended 52 short. Each figure counts seeds, outside the duty cycle limit of 0.01 / at it.

| | Before (7c7ad289) | First fixes (4344a389) | Frozen transport (f3908274) |
|---|---|---|---|
| Cases | 4,441 / 147 | 4,457 / 182 | 4,423 / 217 |
| **Any wrong answer** | 131 / 90 | 95 / 101 | 68 / 127 |
| `message_stalled` | 39 / 64 | 35 / 72 | 36 / 96 |
| `held_message_withheld` | 5 / 15 | 15 / 5 | 5 / 17 |
| `loss_without_gap_notice` | 14 / 2 | 3 / 3 | 7 / **12** |
| `avoidable_gap_notice` | 10 / 2 | 5 / 2 | 9 / 0 |
| `message_reordered` | 6 / 1 | 3 / 0 | 3 / 0 |
| `acknowledged_write_lost` | 6 / 0 | 4 / 0 | 1 / 0 |
| `later_write_displaced` | 3 / 0 | 6 / 0 | 4 / 0 |
| `late_gone` | 35 / 9 | 16 / 10 | 6 / 16 |
| `false_gone` | 16 / 24 | 10 / 34 | 4 / 25 |
| `gone_while_connected` | 6 / 18 | 12 / 14 | 1 / 16 |
| Other wrong answers | 11 / 0 | 5 / 0 | 1 / 0 |
| `stuck_copy`, which is only slow | 230 / 98 | 263 / 137 | 239 / 157 |

Outside the limit, wrong answers halved, and wrong gone reports fell to a fifth. Stalls did not move. At the limit, 61% of the cases were wrong before and 59% after: most offer more than it can carry.
There, losses without a notice rose from 1.4 to 5.5% of the cases, which we have not traced. Neither did we trace the third search's findings. The cheapest to replay are 3002238 and 3004230 (`--fire-day --roster`)
for a loss without a notice, 3004536 (`--fire-day --season`) for a lost position, and 3001865 (`--fire-day --roster`) for an understated age.

## The release check's search

4,640 seeds from 5,000,000, at `c196950`, drawn as above. Seeds with a wrong answer, outside the limit and at it: 81 of 4,474, and 88 of 166. The third search had 68 and 127 of 217, so the fixes between them show no gain in the total.

| Finding | Outside the limit | At it |
|---|---|---|
| `message_stalled` | 39 | 67 |
| `held_message_withheld` | 5 | 12 |
| `loss_without_gap_notice` | 9 | 2 |
| `avoidable_gap_notice`; `message_reordered` | 6; 1 | 0 |
| `acknowledged_write_lost`; `later_write_displaced` | 1; 6 | 0 |
| `unwritten_value`; `age_understated` | 3; 1 | 0 |
| `late_gone`; `false_gone`; `gone_while_connected` | **15**; 3; 5 | 6; 21; 15 |
| `call_not_converged`, which is only slow (13 and 48 before) | 1 | 38 |

The rise of `late_gone` from 6 is not traced. Two of its seeds pass at `d88976e`, as any redrawn seed may; the repeats of calls are a suspect. We read the fault logs of four other seeds, and fixed none. All four fail at `d88976e` too.

| Seed | What happens |
|---|---|
| 5003079 | A sender is restored three times from two snapshots. A reader that was off skips 32 messages of one session without a notice. |
| 5003771 | A reader joins a channel after its sender's restore, and never shows 27 messages of the lost disk that it holds. |
| 5003971 | After a restore, a clock step of 12 s and a wipe, readers show an earlier status after a later one. |
| 5002354 | A wiped owner deletes a place, and then stores one in a cell to which no client wrote it, probably by a move. |

`tests/soak/test_open_seeds.py` has these and four more.
