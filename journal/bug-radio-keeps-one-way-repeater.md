# After an outage, a radio kept repeaters that cannot hear it

**Found by** an independent tester (a model), the client record. It was a regression of [an earlier fix](bug-unheard-radio-keeps-weak-parents.md).

**Symptom.** A radio hears three strong repeaters that miss it by 11 dB, and works through a neighbour at 7 dB. After 5 minutes out of range,
its message stayed `pending` for over 1,100 s, and it was reported gone. `beee6b0` took 36 to 51 s.

| Cause | Fix |
|---|---|
| Without echoes, all links need 12 dB more. The cost of a link is nearly flat beyond a shortfall of 7 dB, so the neighbour cost 127 with its recruitment, and a repeater 117. | Each dB by which a link's weaker direction is below the sensitivity adds up to 6, in proportion to that estimate. |
| On 1 of 40 random streams the radio did not know the neighbour's route. The neighbour vouched for it, which counts as an echo, so it advertised its own route, and got an offer, only after 110 s. | A retry in a window carries the route, if the parent is such a link and there is room. |

The delay of the message in seconds, on three seeds:

| Repeaters, their uplink, the neighbour | Before | After |
|---|---|---|
| 3, -11 dB, 7 dB | over 1,000 on all | 50, 30, 70 |
| 3, -8 dB, 8 dB | 500, over 1,000, 110 | 60, 30, 40 |
| 5, -8 dB, 8 dB, default powers | 40, 430, 20 | 40, 100, 40 |
| 1, -8 dB, 8 dB | 10, 310, 490 | 10, 30, 30 |

**Cost.** Such a radio recruits a neighbour sooner, and its retries are up to 5 bytes longer.

**Tests.** The last two of `tests/protocol/test_hidden_relays.py`. The first of them passes on 80 of 80 random streams.

## Open: a long message

An independent tester (a model) of this fix found that a message of 187 bytes still takes about 5 minutes, and up to 15, as at `9b6f197`. Its radio
hears three repeaters of default power that miss it by 5 dB. In two traced runs it changed between them for 4 and 6 minutes before it named its neighbour.

It measures a repeater only on the frames that it receives, so its estimate is 2 to 4 dB too high, and `ONE_WAY_COST` adds too little. It stays until
its estimate of the interference has decayed from 12 to about 7 dB. A short message gets through by fading, but several fragments do not.

**Wrong guess:** that fragments leave the route no room. With the route ahead of the entries, 12 seeds took 260 to 670 s, against 240 to 630 s. That was not kept.

With [erasure-coded fragments](erasure-coded-fragments.md), 12 seeds take 91 to 146 s. A steeper cost of one-way links gave 83 to 145 s, and was not kept.

Test: `test_long_message_passes_one_way_repeaters_within_two_minutes_of_an_outage`, an expected failure.
