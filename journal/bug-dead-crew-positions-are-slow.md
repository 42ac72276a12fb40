# The last positions of a dead crew reach a returning reader slowly

**Found by** an independent tester (a model), review of the protocol fixes. beee6b0 does not publish these positions.

**Symptom.** While a reader is off, 12 radios move, set "MAYDAY" and die, and their holder restarts. 30 minutes after its boot
the reader had 12 statuses and 2 positions, on an idle channel.

**Cause.** `LastCells.choose_position` multiplied its interval by the ratio of unpublished positions to running nodes, so that
small groups that are out of range do not each publish the positions of live owners. The total time was quadratic in the dead radios.

**Fix.** A repeater ignores the ratio, since a mesh has few repeaters. In the first case all 12 now arrive in 1,088 s.

| Holder, in one simulated run each | Minutes until the reader has all 12 |
|---|---|
| Repeater, with the ratio | 115 |
| Repeater, without it | 19 |
| Radio, with no repeater in its group | 252 |

**Cost.** A repeater on the small side of a partition publishes as many position entries as the large side: one in half of the
catch-up time.

**Second fix.** The rate ignored whether any reader needed the positions. A node that sees another one restart, or return after its gone report,
takes that as a demand for those of the gone owners that fell silent earlier. A repeater publishes one of them in each cycle, and a radio in every
other, without the ratio.

| Seconds until the reader has all 12 | Repeater | Radio |
|---|---|---|
| The reader boots after the gone reports | 230 | 520 |
| It is wiped then | 180 | 330 |
| It boots 5 minutes after the deaths, and so waits 10 for the gone reports | 750 | 1,140 |

**Cost**, in 26 meshes of 32 nodes, 10 of which are away for 2,000 s. A repeater usually ends with 13 position entries instead of 12, and in three runs with 15 to 29.

| Fast rate | Median convergence after the heal | Within 120 s | Not in 300 s |
|---|---|---|---|
| None | 165 s | 6 | 7 |
| After a restart or a return from gone | 161 s | 4 | 3 |
| Also after a return from overdue (rejected) | 193 s | 4 | 5 |

With the fast rate for every gone owner, also rejected, 5 of 12 similar heals converged within 120 s instead of 8.

**Open.** The fast rate starts only with the gone reports, and is still one position in a cycle. A reader that lacks positions cannot ask for them;
that needs a new wire item.

**Tests.** In tests/protocol/test_late_position.py: the expected failure `test_positions_reach_a_reader_that_returns_before_the_gone_reports`,
`test_positions_of_a_dead_crew_reach_a_returning_reader_in_ten_minutes`,
`test_repeater_publishes_one_position_per_interval_after_most_radios_die` and `test_pair_out_of_range_publishes_few_positions_of_gone_owners`.

**Closed by the new core.** Rows are stored and repaired like other records, so a reader asks for the positions that it lacks.
The test is `test_positions_reach_a_reader_that_returns_before_the_gone_reports` in tests/protocol/test_late_position.py.
