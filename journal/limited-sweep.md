# Limited relays sweep the spanning tree

**Problem.** At a duty cycle limit of 0.01, a canyon of 14 hops and 100 radios delivered 35% of its messages. With [renewals](limited-airtime.md),
a repeater sent 43 frames an hour: 17,600 bits of liveness sets, and 434 of messages. Each owner's evidence aged at its own time, so each started its own wave.

**The budget.** A node sends 1,075 bit/s, and a frame's preamble and envelope cost 0.25 s, or 265 bits. The bucket accrues 8.5 ms/s, which is 32,900 bits an hour,
and holds 5.4 s. Forty frames leave 22,300 bits. Every repeater of a chain carries every channel message, so no schedule carries more than that.

**Decision.** In `sync/limited/`, and only where the limit spaces turns by more than a lap. Other meshes send what they sent: `crew` and `district` kept their `history_sha256`.
[The protocol](../docs/protocol.md#under-a-duty-cycle-limit) has the rules.

- Every 270 s, turns run up the spanning tree and down again. The order comes from the routes, so branches and failures need no other mechanism.
- All nodes round evidence down to the same two times, so a set lists few exceptions. Renewals remain, from an age of 11 minutes, for a sweep that broke.
- A record is sent once, and again only where a peer reports the loss of that turn. Without spare airtime, it goes only towards its readers.
- Each frame is cut to the balance that its priority may use: calls, evidence, messages, other cells, rows.
- The bucket forgets frames that are over an hour old, so a busy node sends 34 s an hour instead of 30.6. The limit is 36.

## Options

The canyon of 14 hops. Each row adds to the one before; a range covers its variants.

| Option | Delivered, % | Remark |
|---|---|---|
| Renewals | 35 | |
| Priorities, one send, short sets | 42 | Still 61 frames an hour for evidence |
| A sweep along the tree | 62 to 65 | |
| Random turns, and set levels that each relay chooses | 65 to 73 | Rounding losses add up by hop: 21 to 150 false gone reports in later variants |
| Stages with the number of their sweep | 65 to 74 | |
| Records only towards readers, and a reaction in the next turn | 66 to 81 | |
| No wait for radios that relay | 71 to 81 | |
| Separate turns for radios, and routes by true link cost | 83 to 88 | |
| Rounding to common times | 90 to 95 | Periods of 240, 270 and 300 s: 92, 90, 95. At 25 hops, 300 s gave 1,382 false reports and 240 s gave 4 |
| No new parent for an unacknowledged site | 96 | |
| **Fewer retries, and the forgetful bucket** | 97 to 98 | |

**Failed.** A hysteresis of 15 for the parent kept bad links; it is 5. Early retries by siblings took a valley from 100 to 94.5%.
**Not built:** a root in the centre of the tree, which would halve the wait of a sweep.

## Other meshes

Generated, 5,400 s at 868.1 MHz, in percent delivered. A failed repeater stops at 2,400 s. Seeds from 7 chose no parameter. No run has a false gone report.

| Mesh | Before | After |
|---|---|---|
| Canyon of 14 hops, seeds 1 and 4 | 37, 28 | 95, 92 |
| Seeds 7 and 8 | | 84, 92 |
| With a branch, seeds 3 and 9 | 36 (seed 3) | 96, 95 |
| With a repeater that dies, seeds 6, 10 and 12 | 32 (seed 6) | 84, 92, 84 |
| With a repeater that is off for 400 or 600 s, seeds 5 and 11 | 32 (seed 5) | 87, 79 |
| Three valleys of 60 to 100 radios, two with a repeater that dies | 99.8, 95 (two of them) | 100, 100, 100 |

Of 37 tiny soak cases with faults, a limit of 0.01 and 1,500 s more, 11 gave a wrong answer before, and 1 after.

**Cost.** Rows get what is left. In a valley of 60 radios, the position staleness p50 and p95 rose from 7 and 1,766 s to about 60 and 3,400 s.
A call may use the airtime that is kept for the notice of a shutdown.

## Regressions of the sweep

Existing slow tests and a model tester found these after it had landed. The figures above precede the fixes; the canyon of 14 hops then delivered 97%.

**False gone reports at 25 hops.** A sweep broke at one weak link, the renewal began at 11 minutes, and it took over 4. Now a repeater that a sweep has missed is renewed at once.
With over 16 repeaters, sets also keep exact ages and renewals begin at 10 minutes. Canyons of 20 radios for 2,800 s, nine seeds that chose the values:

| Variant | Runs with false gone reports | Delivered, % |
|---|---|---|
| Before the sweep | 0 | 51 |
| The sweep | 4 | 83 |
| Exact ages | 4 | 75 |
| Exact ages, renewals from 6 minutes, no sweep | 7 | 48 |
| Missed repeaters at once | 2 | 83 |
| That, and four retries | 5 | 79 |
| Missed repeaters, and exact ages | 5 | 70 |
| **Those, and renewals from 10 minutes** | 0 | 69 |

Nine runs separate these variants poorly. A larger reserve against messages did not help. Test: `test_only_a_repeater_that_the_sweep_missed_is_renewed_at_once`.

**Positions did not cross radios that relay,** which seldom have the balance for rows. After two turn intervals without rows, 320 bits of them now need a lower one,
except in a deep mesh: there, one of eight cold starts then had false gone reports. In two chains of handhelds, the position p95 fell from 1,000 to 3,000 s to at most 82 s.
Test: `test_position_crosses_five_limited_hops_within_20_minutes_of_a_cold_start`.

## Open

[Later changes](limited-repair.md) fix most of this list, and have what is still open.

These are worse than before the sweep:

- At 25 hops, 3 of 6 seeds that chose nothing still have false gone reports (2 to 37), against none. They deliver 72%, against 52%. So the fix above is partial.
  Expected failure: `test_no_canyon_of_25_limited_hops_gives_a_false_gone_report`.
- Twelve radios without a repeater have wrong gone reports on 2 of 96 seeds, against none, and 17 seeds have those or a missing delivery, against 3. Not traced.
  [Their slow test](bug-limited-group-loses-messages.md) tolerates 0 and 12 such seeds. Its limits are unchanged, so it fails.
- Two lost sweeps in a row time out rounded evidence. On a line of 8 repeaters, a partition of 200 s and a restart 75 s later give gone reports in up to 5 of 6 runs, against none.
  The restart alone gave them in 1 of 6, and now in none. Expected failure: `test_two_short_outages_of_a_limited_line_give_no_gone_report`.
- After the only repeater restarts, the slowest message takes 600 to 800 s, against 60 to 350. An earlier turn for messages gave 430 to 720, but delayed an urgent one by 289 s.
  After it dies, the slowest urgent message takes 120 to 455 s, against 45 to 158, and one of four runs had two false gone reports.
- Where the limit barely binds, as 0.05 in a valley of 30 radios, the median message takes 8 s instead of 3, and the position p95 is 63 s instead of 25. Not traced.
- Among 40 radios without a repeater, the median message takes 50 s instead of 5 to 19. Not traced.

A canyon of 25 hops with 60 radios still has false gone reports: 61, against 1,616 before.

A saturated canyon repeater sends about 4,000 bits of sets an hour, 2,700 of turn reports and routes, and 7,500 to 9,500 of messages. Some messages still wait for over
20 minutes, so such a run exits with status 1, and a failure can take the delivery below 85%.

Of the 17 limited cases of `cellmesh soak --fire-day --season --sizes tiny` with seeds 2001 to 2174, 10 give a wrong answer, against all 17 before. Most are stalls.
Their relays spend 4,400 to 5,800 bits an hour on calls alone, and each boot empties the bucket. Seed 2031 offers a relay about 11,000 bits of messages, 4,400 of calls
and 1,000 of identities, and it accrues 21,900, of which frame overhead takes 7,300. So that case is over capacity; we did not show that for the others.
The false gone reports mostly follow a revocation, while the nodes have two network keys. Of 8 cases of seeds 2200 to 2399, which chose nothing, 3 give a wrong answer. Some cases also lose a message without a gap notice, which is not traced. No checker exempts them.
Expected failure: `test_no_message_stalls_in_an_overloaded_limited_group`.
