# Some readers missed every send of a shutdown notice

**Found by** the fault search (seed 1140025), and in 1 of 181 stops on a live mesh.

**Symptom.** In a mesh of 106, 103 nodes had a notice within 24 s. The other two got it by repair, after 162 and 254 s.

**Cause.** All sends of a notice fell into a few seconds, in which the turns of two relays can collide throughout.

**Fix.** A relay repeats a notice in two turns after 40 s and after 80 s, unless it overhears others doing so.

**Cost.** Up to two more sends of each notice, on top of six.

**Limit.** Turns can collide for longer, and a notice can be [lost at its source](bug-shutdown-notice-lost.md). With 8 of the radios of
`crew` stopping and restarting at all times, 14 of 1,382 stops were not reported at the coordinator in 120 s, and 18 of 1,451 before. With 3
radios, it was 4 of 1,793 before.

**Test.** tests/protocol/test_notice_repeats.py.
