# A radio that no relay hears well was reported gone, or got no messages through

**Found by** the checker on `implosion`, and by a fault test on other random streams.

**Symptom.** During the partition of `implosion`, about 400 readers reported one truck gone, on seeds 1 and 2. In a valley of
80 radios, one that no repeater hears missed its test's deadline on 1 of 23 streams, and came within 80 s of it on three more.

## Causes and fixes

| Cause | Fix |
|---|---|
| A missing echo counted only against the parent, though all relays had missed the report. The radio tried each weak relay in turn. | It raises the margin that all links need, by 6 dB for each cycle and up to 12 dB. |
| After one lost offer, the radio advertised its route again only 12 laps later. | It does so every 2 laps while it is unheard. |
| Strong neighbours were no candidates without an offer. | Out of the repeaters' range, they are. |
| A radio kept a silent parent for 7 laps beside a relay that it heard. | After 3 laps, that parent costs as much as one that does not relay. |
| A neighbour's turns echoed the truck, but reached no repeater. The truck stopped its evidence windows, and nobody vouched for it. | In range of a repeater, only a repeater's turn ends those. |
| Six unheard trucks kept each other's windows busy, so that one sent none for 3 minutes. | Busy windows only triple the interval, and it shrinks toward the timeout. |
| The windows that got through vouched for at most three owners, and first for absent ones. | An unheard radio fills every window, in the order of the evidence gained. |

**Wrong guess.** That the choice of a parent was the cause on `implosion`. Among 40 repeaters a radio's turns nearly always
collide, so a recruited truck helps little. The last three rows decide it.

## Measurements

`implosion`, seeds 1 and 2, with the code replaced at 1,790 s, just before the partition. The figures are the pairs in one
partition whose evidence passed 900 s before the heal.

| Code | Seed 1 | Seed 2 |
|---|---|---|
| `beee6b0` | 410 | 398 |
| The first five rows, and windows every 30 s | 398 | 405 |
| All, at a fixed interval, on two streams | 0, 216 | 0, 0 |
| All, on two streams | 0, 0 | 0, 0 |

The oldest evidence still reaches about 800 s, so [false gone reports](bug-false-gone.md) remain possible.

**Cost.** At the end of that partition, 6 to 18 radios relay beside the 40 repeaters, where 4 or 5 did. An unheard radio now also takes
busy windows, unless they are overloaded.

**Tests.** `tests/protocol/test_parent_selection.py`, and the last two of `test_vouching.py`.
