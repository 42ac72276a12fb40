# At SF12, a radio's reports can all be lost for 15 minutes

**Open. Found by** `test_slow_modem_leaves_no_copy_stuck`, in 3 of its 24 seeds. A cycle takes 262 s there, so three lost reports make a stuck copy. With 32 nodes, every report slot has an owner.

| Seeds of 1 to 48 | Symptom | Cause |
|---|---|---|
| 20, 30, 46, 48 (traced: 20 and 48) | No node hears one radio for 15 to 40 minutes, and all report it gone | At the cold start it takes its own wall clock just before the first repeater's turn. That clock is 0.4 or 1.6 s ahead, so each of its frames begins during the previous slot's, and no receiver locks on to it. The others would adopt the clock from any one frame |
| 24 | 14 readers lack one radio's telemetry for 25 minutes | Other radios' extra frames destroy six of its reports in a row. Its successors repeat only its fix |
| 23 | One reader shows nothing of a walk-in for 26 minutes | Eight of its requests for cells collide with reports, and it takes no window |

A faster modem has the same collisions, but tries 10 times as often.

## Attempts

| Change | Seeds with false gone reports | With other stuck copies |
|---|---|---|
| None | 4 | 2 |
| A lead of 50 ms counts as a lagging neighbour, and that prompts a clock frame in an idle turn once a cycle | 1 | 2 |
| A lead of 100 ms to half a report prompts such a frame once a lap, and no extra reports | 2 | 2 |
| A radio whose roster has a repeater listens a lap longer before it takes its own clock | 0 | 1 |

None was kept. Seed 20 failed with the first two. The repeaters borrow the turns that seem idle: six of seven clock frames were lost in that seed, and three destroyed a repeater's turn.
The first also changes the cold start of every mesh. Sending requests only in windows, and repeating an unechoed full row in one, were not measured.

The third only avoids the second clock when the repeaters boot with the radios, as they do in this case. A radio that boots out of range would send its first call for help
a lap later: after 218 to 349 s instead of 131 to 262 s at SF12, and 13 s later with the default modem. It would also change the cold start of every mesh, which we had no time to measure.

**Tests.** The three seeds of that test are expected failures, as is `test_slow_modem_repeats_a_lost_report_within_fifteen_minutes`.
