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
