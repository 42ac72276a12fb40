# Liveness in large meshes

## The problem

A reader reports an owner gone after 15 minutes without evidence. With rows every 7 to 10 minutes and
beats from an age of 520 s, every large scenario had false gone reports: up to 1,434 on `millbrook`,
99,924 on `implosion`, 179,761 on `churn` and 1.2 million on `thousand`.

There are two bounds. In a connected mesh, a reader's evidence must be younger than 900 s. But a
report is false too if it comes within 390 s of a crash or a cut, so at the moment of any such event
the evidence at **every** reader must be younger than 510 s. The mesh cannot know when one will come.

The figures below are of single runs on seed 1, unless stated. Ages were sampled every 60 s from
1,500 to 2,100 s. Two runs that differ in one constant differ by about 10% in position p95.

## Options

| Option | Evidence at the root, p90 / p99 | Round | Rows a second | Result |
|---|---|---|---|---|
| Beats from 520 s (before) | 500 / 630 s | 21 to 25 s | 1.3 to 1.6 | `millbrook` 273 false gone, position p95 800 s; `implosion` 76,291 |
| A. Continuous roll call with witness lists | 285 / 370 s | 25 to 30 s | 0.7 to 1.1 | `millbrook` 0, position p95 1,172 s, message p99 124 s; `implosion` 2,322; `churn` 11,486 |
| B. The same, a roll call every 210 s | 330 / 455 s | 21 to 25 s | 0.9 to 1.0 | Not run in full |
| C. Crew reports within visits | 520 / 660 s | 20 to 23 s | 1.3 | `millbrook` 1,741, position p95 995 s |
| D. Crew polls, forwarded by the core | 550 / 770 s | 27 s | 1.4 | Census 300 s slower |
| E. Crew polls with a named relay | 450 / 660 s | 27 to 30 s | 1.5 to 1.8 | Lone radios starved: rows 2,000 s old |
| F. Beats from 320 s | not sampled | | | `millbrook` 0, position p95 842 s; `implosion` 21,279 |

**Roll call (A, B).** All radios with one residue of their address send in one slot, 50 at a time, and
each receiver captures the nearest. Crews have successive addresses and 28 to 42 dB of margin among
them, so 12 slots let every radio hear its crew. Any later frame of one member then lists all ten.
That part worked as predicted. The cost was in the last hop: the lists end at 40 repeaters, and five
or six forwards a round took 2 s to bring them to the root. A list also has one age, that of its
oldest entry, so evidence was already 150 to 190 s old when it arrived.

**Crew reports (C to E).** The roll call carries rows, and one delegate sends the ten rows of its crew
in one frame of 66 bytes. A crew is a roster channel of 4 to 16 radios. In D and E the crew elects the
member with the best link to the root, and the root polls it like a repeater.

- A row took 5.0 bytes instead of 6.5, because neighbours' positions are differences.
- The root heard only 40 to 60% of the delegates. The estimate was 80%, from the best repeater and the
  best of ten links; the elected root reached 355 to 430 nodes, not 510.
- With relays, retries (10 to 25%) and the roll call, a crew's row cost 0.25 to 0.28 s against 0.33 s.
  The estimate was 0.18 s. The three transmissions from the repeater onward stay, and they are half of
  the cost.
- The 260 radios without a crew then fill fewer visits, so each of their rows pays more for its poll.

A gain of 10 to 20% did not pay for 500 lines, a second way to report, and a slower simulator.

## How early to ask for beats

`millbrook`, on several states of the message path, so the position figures differ by more than the
beats explain. The earlier rule on the same code gave 766 to 865 s.

| Beats from | Other change | False gone, by run | Position p95 |
|---|---|---|---|
| 520 s | | 273, 0, 1,139, 21, 19, 833, 3 | 766 to 865 s |
| 500 s | Forwards on omission | 0, 641, 0 | 798 to 932 s |
| 420 s | Forwards on omission (chosen) | 0, 0 | 890, 1,006 s |
| 320 s | | 4, 0, 0 | 969 to 1,010 s |
| 320 s | Forwards on omission | 6, 0, 24, 0, 1 | 1,010 to 1,115 s |
| 320 s | Forwards after 130 s of waiting | 202, 0, 509 | 885 to 995 s |
| 300 s | Forwards once the waits sum to 200 s | 0, 0, 26 | 1,014 to 1,113 s |
| 300 s | Polls for overdue beats | 0, 0 | 1,083, 1,127 s |
| 420 s | Polls for overdue beats | 0, 209, 564 | 847 to 893 s |

At 320 s with forwards on omission, `churn` had 15,810 false gone reports and `implosion` 54,975. No
option came near zero there, and each costs a fifth to a third of the rows, so the choice serves the
connected mesh.

The false reports of `millbrook` are of one to eight owners a run. Two traces showed the causes:

- Four beats of one owner reached repeaters that the root hears badly. A lost forward cancels the
  copies of all the repeaters that overhear it, and nothing told them of the loss. Now a repeater
  compares the root's ranges with its own evidence, and **forwards on omission**.
- A weak owner's beats reached no repeater, three times running. An owner that has lost two beats
  now gets a slot of its own, one owner a round.

## Failures and wrong guesses

- **`thousand` did not improve.** Messages take about half of its rounds of 35 to 40 s, the census
  never ends, and every variant but one left 0.85 to 1.3 million reports. That one, at 280,426, did
  not repeat on later code.
- **Rounds of even length.** Reports yielded the time that a burst of messages took, and regained it
  afterwards. Message p99 was 63 to 95 s against 73 and 89 s, which is no difference.
- **A smaller core** (14 dB at the root instead of 6), **tighter slots**, **more beats to a slot** and
  **a lower weight for stationary owners** each changed position p95 by less than the spread of the runs.
- Four changes went in together before any was measured alone: rows instead of empty reports, a
  narrower backlog count in forwards, and two kinds of forwards. `implosion` then delivered 97.9%, and
  all were taken out without finding which was at fault.

## What to try next

Zero reports after a cut need evidence of every owner at the root every 4 minutes, for under a tenth
of the air. Option B had the best ages for its cost, and lost rows partly because its polls' extra
bytes were counted against the rows' room. Its lists need an age for each range, and a gathering path
that is cheaper than one frame for each repeater.
