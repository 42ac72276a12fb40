# Fault tests that fail with other random numbers

**Open.** Found by a model that reran the default fault tests with other random streams in the nodes. Geometry, load and limits stay the same, so each
failure is a lead on a bug. In 0.5.0, 11 tests failed in at least one of six streams. At `d88976e8`, with many more tests, 18 did in six fresh streams.
We read the frames of each, except the slow modem's.

## Wrong tests, corrected

Each passes on the streams that failed it. No limit, seed or workload changed.

| Test | Streams | What it assumed |
|---|---|---|
| `test_notice_that_a_repeater_has_echoed_takes_no_turn_slot` | 4 | That another relay echoes the notice at once. Until then the repeater repeats it, three times at most. The test now bounds that, and still allows no radio any |
| `test_restored_write_without_a_clock_or_contact_yields_to_its_successor` | 3 | That the wiped reader never hears the restored status first. If it does, it has shown that cell, and then shows the later value, which is right |
| `test_reader_requests_the_identity_of_a_walk_in_sender` | 2 | That its filter drops every identity. One passed in fragments |
| `test_weak_owner_stays_alive_while_strong_radios_fill_the_windows` | 2 | That a weak radio uses only the kept windows. Since `a502f008` that holds only while it is expiring. The rule now has a test of its own too |
| `test_order_is_confirmed_across_a_partition` | 1 | That a partition stops a turn that is in the air |
| `test_request_is_answered_with_the_revocation_in_the_reserved_time` | 1 | That no routine announcement falls into the same round |

**Wrong guess.** The partition's test still failed with the confirmations ignored for 2 s more. A node handles a frame only when the simulation next reads it, which was after that.

## A bug of the product

`test_radio_hands_over_a_message_that_it_acknowledged_in_a_partition` failed in 2 streams, and in 3 of 20 more. A radio that began to relay as a leaf acknowledged its offers without taking them into custody.
We first blamed the deferred write of the custody record, but the record was empty before the crash too.

## Deadlines that the product misses

These tests still fail with some streams. The rates are of 20 further streams. The first three have expected failures on other seeds, in tests/field_faults/test_other_seeds.py.

| Test | Of six streams | Further | What happens |
|---|---|---|---|
| `test_call_leaves_airtime_for_the_next_urgent_message` | 1 | 9 of 20 | At a duty cycle of 0.01 the repeater sends an urgent message twice. A reader that lost both, and the first answer, had it after 358 s |
| `test_position_crosses_five_limited_hops_within_20_minutes_of_a_cold_start` | 3 | 10 of 120 cases | The second radio of the line sent its first turn after 18 minutes, and the position then needs about a sweep for each hop |
| `test_weak_owner_stays_alive_while_strong_radios_fill_the_windows` | 2 | | The weak radio tries a window every 3 to 5 minutes, and other unheard radios collide with it there. Its evidence became 526 and 533 s old, against 510 s |
| `test_radio_that_misses_every_turn_gets_evidence_from_a_neighbour` | 1 | 0 of 20 | A [false gone report under the limit](limited-repair.md#open). The only neighbour, which the test keeps from relaying, answered one of three requests, and that frame was lost |
| `test_messages_cross_a_repeater_that_calls_keep_below_the_balance_for_mail` | 1 | 0 of 60 cases | The repeater received none of the first four sends, and the fifth came after 1,000 s. This is the [overload](limited-repair.md#open) |
| `test_message_crosses_a_limited_repeater_within_two_minutes_of_its_restart` | 1 | | The [restarted repeater](limited-repair.md#open) did not send the message within 780 s, which exceeds the bound of this expected failure |
| `test_sweep_follows_the_tree_up_and_down` | 1 | 1 of 20 | Two branches collided or were late in three of five sweeps, where the test allows two |
| `test_long_message_leaves_a_radio_that_stops_with_its_repeater` | 1 | 1 of 120 cases | One of three fragments reached nobody, and [the radio had stopped](bug-notice-displaces-last-message.md) before a fourth |
| `test_routine_message_of_an_unknown_radio_brings_its_name` | 1 | | The answer with the identity was lost, and [the next had none](bug-added-radio-misnamed.md) |
| `test_catching_up_ends_in_eight_minutes_behind_a_backlog` | 1 | | The [backlog of the chain](backlogs-in-small-meshes.md#a-second-attempt) still filled the turns, and two views were `catching_up` |
| `test_two_orders_are_confirmed_in_the_same_cycle` | 1 | | The two orders collided in five windows, and the first reached a repeater after 28 s. 81 of 120 radios confirmed one in time |
| `test_slow_modem_delivers_everything_and_reports_no_live_node_gone` | 1 | | One delivery is missing at the end. In an earlier stream that was the [slow modem's window](leaf-relays.md#open) |

Three earlier streams also failed `test_longest_polygon_overtakes_a_storm`, which is the [slow uplink of a long place](bug-calls-starve-routine-messages.md#a-polygon-in-a-storm),
and three tests that were not traced: `test_radio_stops_offering_a_retained_message_whose_successor_it_missed`, `test_walk_ins_that_outnumber_the_roster_get_report_slots` and
`test_wiped_readers_of_crew_show_every_node_within_two_minutes`. These six streams failed none of them.

## The release check's streams

At `c196950`, fifteen tests failed on at least one of six further streams. None was traced.

| Streams | Tests |
|---|---|
| 3 | `test_position_crosses_five_limited_hops_within_20_minutes_of_a_cold_start` |
| 2 | `test_call_leaves_airtime_for_the_next_urgent_message`, `test_calls_without_end_leave_most_windows_to_routine_messages`, `test_repeaters_on_two_clocks_join_although_all_their_turns_collide`, `test_revoked_radio_is_refused_at_once_and_reads_nothing_after_the_switch` (by a gap notice for the revoked sender) |
| 1 | `test_slow_modem_delivers_everything_and_reports_no_live_node_gone`, `test_message_behind_a_lost_one_arrives_after_its_sender_is_wiped`, `test_radios_pass_notices_to_a_reader_whose_relay_has_stopped`, `test_long_message_leaves_a_radio_that_stops_with_its_repeater`, `test_receipt_of_an_urgent_message_overtakes_a_storm`, `test_new_or_wiped_radio_gets_a_call_without_repair`, `test_new_parent_passes_on_a_message_that_it_had_overheard`, `test_small_mesh_acknowledges_delivers_and_converges`, `test_message_is_repeated_only_by_the_relay_whose_peer_reports_its_loss`, `test_sender_offers_its_undelivered_message_when_the_recipient_returns` |
