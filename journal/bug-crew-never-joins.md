# A crew never joined the mesh through a radio that does not relay (it is still slow)

**Found by** an independent tester (a model), the client record.

**Symptom.** Without any fault, four radios whose only link ends at a non-relaying radio of the mesh delivered nothing, and were reported gone,
on 4 of 8 seeds. `beee6b0` has it too.

**Cause.** The crew elects its own root. Each group then has a whole tree, so no radio advertises a route, and only a route starts an offer.
If the groups have two clocks, neither can even open the other's reports.

**Fix.** A radio whose group of at most 32 lacks most of the roster, or all repeaters, sends its route or its clock. It uses its own report slot if
no row is due, or else that of an absent owner. The existing offers and the rule for lagging clocks do the rest.

**A first version** took a third of the reports of a crew without a repeater, and none in other groups whose owners share slots. An independent tester
(a model) of the fix found a walking crew 72 to 83 s stale, and a crew with a repeater that never joined on 4 of 6 seeds. The first is now at most 33 to 38 s stale, as
at `9b6f197`, and the second delivers in 9 to 267 s. The table's first, third and fourth rows are of that version.

**Wrong guess.** That report slots are enough. On two clocks their phase is fixed, and all of them can meet the other group's turns: 6 of 96 runs
had not joined after 8 minutes. The clock now also goes into a turn of an unused colour, which leaves 4 of 192.

**Rejected.** An answer to frames that a node cannot open: a forged frame must change nothing. An offer in a window, since the crew's
advertisements fill its report slots: the median of 96 runs fell from 188 to 153 s and the longest from 685 to 630 s, but every radio that hears a lone
root would contend with the messages.

The delay of a message from the crew, on 16 seeds:

| Repeaters, crew, fault | Before | After |
|---|---|---|
| 2, 4, none | 10 to 160 s; 5 not in 1,500 s | 10 to 60 s |
| 4, 2, a partition of 400 s | 210 to 1,300 s; 5 not | 90 to 260 s |
| 2, 4, the same | 190 to 1,020 s; 6 not | 20 to 290 s |
| 1, 8, the same | 10 to 60 s; 4 not | 10 to 160 s |

**Cost.** Up to about 2% of the air for each such radio, and only while it has [spare airtime](bug-limited-group-loses-messages.md). A connected mesh of at most 32 with over
half of its roster off advertises for ever: the tester measured 45% more frames, and a message delay p99 of 13 to 15 s instead of 5 to 9 s. Probably relays answer the clock frames in
windows, as if they were probes. That stays, because the old bug delivered nothing.

**Still open.** The join often misses the 2 minutes of promise 5. The clock, the route and the offer each have to get through, and the two new relays
then have to find colours that the repeaters do not reuse. One that took 666 s gave 38 false gone reports.

**Tried for groups of over 32, and not kept.** Two groups of 40, with two repeaters each or none, seeds 1 to 3: 1 of 6 runs has no false gone report. Without the size limit, and
the interval multiplied by (size / 32)^2, also 1 of 6; by (size / 12)^2, 3 of 6 in a shorter run, but one seed got worse. The likely cause, not traced: each group leaves few report slots idle,
and its own advertisements fill them at the one radio that could hear the other group. Turns of unused colours are the larger idle resource.

**Groups of over 32.** Only two of their radios can make the link, so spreading advertisements over all of them cannot work: half of the idle turns would give each radio one in 460 s.
But those two hear each other's reports at times, and even a frame of another clock shows its sender's address. A radio of an incomplete group that hears up to three overdue owners, and
no relay's row of them within a cycle, now relays. Once in a lap it also sends its clock and route in an idle turn, a window or any turn. That ends with a route of the same root, or after 30 minutes.

| Seconds until a message crosses, on one clock and on two | Before | After |
|---|---|---|
| 40 and 40 radios | 745, 815; none of 2 in 900 | 150 to 285; 165 to 225 |
| The same with two repeaters each | None of 4 in 900 | 430 to 895; 530 to 705, and 3 of 6 not in 900 |
| 12 and 12 radios, 10 seeds each | 40 to 420; 15 to 885 | 50 to 285; 15 to 185 |
| 2 repeaters and a crew of 4 | 40 to 170; 70 to 340 | 40 to 225; 60 to 185 |

Idle colours alone were not enough: two repeaters take six of eight colours, and those left by one group were all the other's. That also limits the second row, where the link then delivers about a third of the turns.
The first report takes 1 to 6 minutes to get through. The rule is off under a duty cycle limit, for a radio that hears five relays, and in a large mesh unless most owners are missing, because a returned radio's row is often late there.
A forged frame can now make a radio of an incomplete group relay; it still changes no record, clock or evidence.

**Two repeaters on two clocks** could lose all of each other's turns for 170 to 270 s, since they sent nothing else. In a small mesh, a repeater now sends its clock in an idle turn about once in two cycles while another is overdue.
The longest of 24 runs fell from 170 to 45 s.

**Tests.** `tests/protocol/test_group_discovery.py`. Its first version allowed 8 minutes, which 2% of the runs miss, one of its own seeds among them; it now requires the join within the
gone timeout, and an expected failure requires 2 minutes.

**What the boundary rule costs in trust.** A frame of another clock cannot be authenticated, so the rule reads the sender's address from any header. A forged one can make a radio of an incomplete group relay for 30 minutes.
It changes no record, clock or evidence, and whoever can send it can also jam. But it breaks the rule that a forged frame changes nothing. Taking the rule back would bring back the groups that never join, which need no attacker.
Test: `test_forged_header_of_a_missing_repeater_changes_nothing`.
