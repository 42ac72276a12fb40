# The last positions of a dead crew reach a returning reader slowly (narrowed, open)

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

**Open.** The rate ignores spare airtime, and a radio's is still quadratic. Proposed, not tried: a reader that holds a silent owner's
status requests its position, and a holder answers within the repair budget. No position is then published without demand, so the
ratio is unnecessary. That needs a new wire item.

**Tests.** In tests/protocol/test_late_position.py: `test_repeater_publishes_one_position_per_interval_after_most_radios_die`, and
the expected failure `test_positions_of_a_dead_crew_reach_a_returning_reader_in_ten_minutes`.
