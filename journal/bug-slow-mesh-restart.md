# Positions return slowly after a restart of all nodes

**Open.** Found by an independent tester (a model), the last fixes.

60 stationary radios and a repeater restart together, and send 15 messages. Position staleness p95 exceeded 60 s on 9
of 12 seeds, with a median of 134 s and a worst case of 917 s. Without the restart it was 0 on two seeds.

It is probably a cost of [announcing a restart at once](bug-slow-recovery-after-restarts.md): every node then sends an
extra frame at the same time. Before that fix and its neighbours, 3 of 12 seeds missed. Without it alone, the median of
ten seeds was 62 s instead of 157 s. `5bce3e4` missed on 2 of 3. The collisions were not traced.

Not yet tried: announce at once only after a turn shows that most owners have not restarted.

Test: `test_positions_are_fresh_five_minutes_after_a_restart_of_all_nodes`.
