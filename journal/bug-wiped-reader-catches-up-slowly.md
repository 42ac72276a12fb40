# A wiped reader in a small mesh can take over two minutes to show every node

**Open.** An independent tester (a model) saw a wiped reader in `crew` keep six radios as `catching_up` for 1,600 s. That was
not reproduced. In 36 in-process wipes of a quiet `crew`, most with restarts of other nodes, it took 70 to 400 s.

**One stall, fixed.** The request for sessions waited behind four requests for old mail, each of which needs a token,
while no row was of use. It now goes into the second frame. The mean fell from 155 to 148 s, which is within the noise.
Test: `test_wiped_reader_requests_sessions_in_its_second_frame`.

**What remains**, from traces:

- The reader first has to learn of its lost session and announce another, which takes 25 to 50 s.
- Parity, old mail and the sessions that parity has already supplied then share the turns for about 40 s.
- If other nodes restarted too, a bucket differs in both directions. Each split or inventory takes a round trip.
- A repeater that learns of its wipe gives up its airtime balance, and its turns become rare.

**Test.** `test_wiped_readers_of_crew_show_every_node_within_two_minutes`, an expected failure.

**Closed by the new core.** A wiped reader raises no epoch and needs no session parity. The expected failure passes unchanged.
The test is `test_wiped_readers_of_crew_show_every_node_within_two_minutes` in tests/field_faults/test_slow_repair.py.
