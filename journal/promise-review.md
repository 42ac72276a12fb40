# Where the documents promised less than the brief

A review of `5bce3e4` found 24 such statements. Each is now fixed, impossible, or open, except that 12 is the brief's own rule. A named test is an expected
failure, with a row in the [known issues](../README.md#known-issues).

| | What the documents allowed | End |
|---|---|---|
| 1 | A restored owner shows its own old value | [Impossible](bug-restored-owner-shows-old-value.md) together with showing stored cells after a restart |
| 2 | An older value replaces a write made after a lost disk, if the owner restarts before it rejoins | [Fixed](bug-write-lost-before-rejoin.md) for one loss with a right or unset clock, and [in part](bug-outage-revives-old-position.md) if all nodes were off meanwhile. Impossible for a text cell with a clock that was set back. Open after two losses: `test_position_on_a_new_mesh_clock_survives_a_second_disk_loss`, `test_status_without_a_clock_survives_a_second_wipe`. Open after an outage: `test_outage_of_all_nodes_does_not_favour_the_earlier_position` |
| 3 | The older write wins if owner and reader have both lost the later one | [Impossible](bug-restored-owner-shows-old-value.md). The checker still excuses it. |
| 4 | A replay shows an old value, or a gone owner as alive | [Open](bug-replay-shows-old-value.md): `test_wiped_readers_show_no_replayed_status`. The fault search still excuses it. |
| 5 | A cell's second copy is only in memory | [Fixed](bug-shown-row-forgotten.md) for a position or telemetry that its holder shows; text cells were already synced. Other copies stay in memory, which the brief allows. |
| 6 | An acknowledged message stays undelivered for many minutes | [Fixed in part](bug-walk-in-identity-starves.md). [Open](bug-slow-convergence.md) under load: `test_medium_meshes_converge`, `test_cold_start_of_thousand_delivers_every_message_in_five_minutes_of_quiet`. [Open](bug-spent-airtime.md) after frequent restarts: `test_radios_with_spent_airtime_exchange_their_messages_in_two_minutes` |
| 7 | Messages have no order across a sender's lost disk | [Impossible](bug-newest-message-marked-late.md). The reader says "order unknown". |
| 8 | A message is overtaken with no notice when both ends lose a disk | [Fixed](bug-lost-disk-not-announced.md) if either end knows of the loss. Impossible, as in 7, if neither has a trace of the lost session. [Open](bug-restore-looks-like-restart.md) if the reader has one, and the new message does not name its epoch: `test_restore_is_noticed_after_nine_sessions_in_another_partition` |
| 9 | A gap notice comes for a message that a holder still has | [Fixed](bug-gap-notice-for-running-sender.md) for a running sender. [Open](bug-gap-notice-for-silent-holder.md) for a silent holder: `test_no_gap_notice_while_the_only_holder_is_behind_a_lossy_link` |
| 10 | A wiped or restored reader repeats or omits a message | Impossible: only the lost disk knew what it had shown. |
| 11 | Once every copy is wiped, any later gap notice suffices | [Fixed](bug-gap-hides-session.md): the checker no longer excuses it |
| 12 | A sender stops trying when a direct message leaves its ring | No weakening: the brief itself gives a reader that is a ring behind a gap notice in place of the message. The sender is told, and a [late receipt](bug-late-receipt-ignored.md) now counts. |
| 13 | Stale copies, and late or no convergence or delivery, do not fail a run | [Open](bug-stale-copies.md): `test_run_that_misses_a_timing_promise_exits_with_status_1` |
| 14 | Copies pass 60 s from about 30 radios | [Open](bug-stale-copies.md): `test_no_copy_of_district_is_over_a_minute_stale` |
| 15 | The metrics count only settled pairs, allow a gone report 30 s, and call it false only after 8 connected minutes | Impossible without some tolerance: a pair that has just connected or booted has exchanged no frame. The 120 s are the brief's time to converge. The 300 s after a boot, the 30 s and the 8 minutes are chosen, not shown to be minimal. The protocol's timeout is 15 minutes, and `excluded_share` states what is left out. Even with them, 14 and 17 are open. |
| 16 | Evidence that is carried between partitions keeps an owner alive | [Impossible](../docs/guarantees.md#evidence-through-a-carrier): the owner was heard, and a reader cannot tell a carrier from a slow relay |
| 17 | Running radios are reported gone | [Fixed in part](bug-false-gone.md), also [in chains](bug-chain-evidence-lost.md). Open in large meshes under faults or overload: `test_churn_reports_no_running_radio_gone`. [Open](bug-duty-limit-starves-messages.md) under a low duty cycle limit: `test_lowest_duty_cycle_limit_gives_no_false_gone_report` |
| 18 | Convergence only if the backlog fits the channel | Impossible otherwise: 120 s at 1 kbit/s carry 15 kB |
| 19 | Meshes of 30 or more converge late | [Open](bug-slow-convergence.md): `test_district_converges_within_two_minutes_of_quiet`, and [after faults](bug-slow-convergence-after-faults.md) `test_medium_meshes_converge` |
| 20 | The fault search allowed 300 s above 80 nodes | Fixed: [120 s at any size](../docs/testing.md#fault-search) |
| 21 | Cells stay readable for 15 minutes after a crash, and 2 after a shutdown | Impossible: a crash looks like lost frames, and a notice needs time to spread. [Two](bug-shutdown-notice-misjudged.md) [bugs](bug-wiped-owner-shutdown-ignored.md) that exceeded these limits are fixed. [Open](bug-shutdown-notice-lost.md) for a lost notice: `test_shutdown_is_reported_although_all_frames_of_30_s_are_lost`, and for an unsent one: `test_shutdown_just_after_a_restart_is_reported_under_a_low_duty_cycle_limit` |
| 22 | A holder of the network key can forge others' cells and channel messages; drift is assumed under 20 ppm | Open, and not attempted: `test_reader_shows_no_status_that_another_member_has_forged`. A signature takes half a second of air, twice a whole report. Without a bound on drift, no age is an upper bound. |
| 23 | Positions are minutes old at 640 nodes, and more load overloads the mesh | [Open](bug-stale-copies.md): `test_millbrook_has_no_stuck_copy`. 60 s is beyond that channel's capacity. |
| 24 | 200 readers with the same gap catch up late | [Open](bug-slow-convergence.md): `test_readers_of_implosion_catch_up_within_two_minutes` |

## Where they contradicted each other

The same review found 12 contradictions.

| | Subject | What the documents now agree on |
|---|---|---|
| 1 | A message after its gap notice | It may still arrive, marked late |
| 2 | Safety and wall clocks | A wrong clock can misorder two writes across a lost disk (2 above) |
| 3 | `superseded` | It means replaced while pending. A forgotten version is `unknown`. |
| 4 | A message that is overtaken while neither end knows of the lost disk | The checker excuses it and the audit fails it. The tools still differ, and guarantees.md says why. |
| 5 | A false gone report | It breaks promise 5, and both `run` and the audit exit with 1 |
| 6 | The airtime of repair | Turns bound it, and within that bound it grows with the readers |
| 7 | How many gone reports are wrong | The README no longer says "briefly". benchmarks.md has the counts, one for each reader and report. |
| 8 | What goes first | Only evidence of liveness goes ahead of messages |
| 9 | `DELIVERED` | It is `intended_delivery_ratio` |
| 10 | Which replays are accepted | Those that the mesh clock cannot detect; audit.md states no other rule |
| 11 | The default of `capacity --protocol` | `cells` with a scenario, and otherwise all |
| 12 | Exit status 0 of `run` | It includes missed promises (13 above) |
