# Cells stayed unreadable for minutes after restarts

**Found by** traces of two fault tests that failed when other changes redrew their collisions (a model).

| Cause | Fix | Test |
|---|---|---|
| A restarted radio of a large mesh had one or two reports in three minutes for its session. If both were lost, no reader could use its rows. | It boots with a token for an extra frame, and also takes a window | `test_restarted_radio_announces_its_session_in_a_window` |
| After all nodes had restarted, one clock was ahead by less than a turn. That node accepted the late turns, which destroyed its reports. | A late turn makes it send its clock | `test_turn_that_is_late_within_its_slot_shows_a_lagging_clock` |
| A relay without a peer sent a restored owner's lost telemetry once. Digests found the loss 80 s later. | It sends it twice | `test_relay_without_a_peer_repeats_a_write_that_it_returns_to_the_owner` |

With other random draws, `test_restarts_in_a_large_mesh_reach_nearly_all_readers_within_three_minutes` failed on 6 of 9
before, and on none after.

**Cost.** Restarted radios share the sixth of the windows that requests may take.
