# Walk-ins overloaded the report slots, and idle radios waste them (open in part)

**Found by** a model, as two leads that the runs below confirmed.

**Cause.** The cycle has room for the roster, whoever runs.

**Walk-ins** shared the slots of the roster's addresses. Now a node that knows of a multiple of the roster's size reports
only in every second, third or later cycle, by its address. Nodes need not agree on that number.

| Roster + walk-ins, one repeater, one run | False gone | Stuck copies | Telemetry p95 |
|---|---|---|---|
| 3 + 40, before | 0 | 145 | 361 s |
| 3 + 40, after | 0 | 0 | 19 s |
| 10 + 60, before | 52 | 1,136 | 739 s |
| 10 + 60, after | 0 | 0 | 52 s |

A tester (a model) then found that a stopping walk-in still counted on a slot in every cycle, and 8 of 40 lost their
notices. That is fixed too, and the timeouts for gap notices and catching up follow the longer interval.

**Cost.** Walk-ins that have left still count, as the roster's radios do.

**Still open.** The slots of radios that are off stay unused. For 19 running radios the telemetry p95 is 1 s alone, 202 s
with 200 more on the roster, and 583 s with 600 more. A shorter cycle would need all nodes to agree on who runs; that was
not tried. Keep the roster to the radios that are in use.

**Tests.** tests/protocol/test_roster_size.py, of which the second is an expected failure.
