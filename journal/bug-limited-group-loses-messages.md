# At a duty cycle limit of 0.01, a group without a repeater leaves messages undelivered (open in part)

**Found by** an independent tester (a model) of the fixes.

**Symptom.** Twelve radios of a valley whose repeaters are off sent one message in 2 minutes. On 2 of 10 seeds, 96 to 98% of the deliveries were made, once with 14 false gone
reports. `9b6f197` made all on those seeds.

**One cause, fixed.** The [advertisements](bug-crew-never-joins.md) of a cut-off group had no condition on airtime. A radio now sends them only while its bucket is over half full, so
under such a limit a crew seldom advertises. `test_radio_without_spare_airtime_does_not_advertise` shows it.

**The rest is older, and not traced.** The tester's two layouts, on 8 seeds each:

| Code | Runs with undelivered messages | Lowest share | Runs with false gone reports |
|---|---|---|---|
| `9b6f197` | 8 | 87% | 2 |
| With the fix | 5 | 96% | 1 |

**Traced since.** Radios spent their whole balance on reports, so a recruited one had no airtime for a turn. With [airtime by priority](limited-airtime.md), 2 of the
16 seeds of the test leave about 1% of the deliveries out; those two are not traced.

**The rest** was two radios behind links that lose most frames, and [is much rarer now](limited-airtime.md#weak-links-and-the-cold-start).
3 of seeds 1 to 96 end with a missing delivery, against 9 of 24, and none has a false gone report. In the two such runs that we traced, it was the last
message, 400 s old, at those radios.

**Since [the sweep](limited-sweep.md#open),** seeds 13 and 64 have 1 and 4 wrong gone reports, and 17 of the 96 seeds have those or a missing delivery. The two weak radios had two attempts to renew their evidence, and those collided.
With [earlier answers and routine filters](limited-repair.md#evidence), no seed has a wrong report, and 9 end with a missing delivery.

**Test.** `test_limited_group_without_a_repeater_delivers_every_message`, an expected failure.
