# Radios that stopped together stayed `alive` for 15 minutes (open in part)

**Found by** two independent testers (models), the client record.

**Symptom.** Of ten radios that stopped at once beside one repeater, 2 to 4 were not reported gone. After a first fix,
about one in 20 still was not in `district`.

**Cause.** The notice travelled only in windows, of which a shutdown has about eight. In a large mesh, a radio's report
slot seldom falls into those 29 s, and a notice that only other radios had heard stayed with them.

**Fix.** A report with a full row and a shutdown item stands for the notice. If the own slot comes too late, extra frames
carry it. A radio that hears a notice, and no relay's echo within five rounds, sends it as it would its own entry.
[Airtime is reserved](bug-duty-limit-starves-messages.md) for it.

| `district`, 64 crews of ten on 8 seeds | Not gone at the coordinator after 120 s |
|---|---|
| Notice in reports | 40 of 640 |
| Other radios pass it on, from their next report slot | 5 |
| They do so within a lap, and the first extra frame is a round earlier | 3 |

A stop just after a wipe lost its notice in three more ways. The frame that set the node's clock did not make it plan its
slots, so it stayed silent until the next frame. As a relay it waited for its turn. And it sent reports that no node could open
without its new session. `test_node_sends_soon_after_the_frame_that_sets_its_clock` shows the first. A first fix of the
third also withheld the report while a known session was announced again; at a duty limit of 0.01 that lost 10 of 180
notices, and now none.

[Idle turns now carry notices too](shutdown-notice-spread.md).

**Still open.** A node stops after 30 s, whether or not another has its notice. Readers then report it gone after 15
minutes, as after a crash. The last three of the table were not traced. Under a duty limit of 0.01, this also hits 2 of 4
radios that stop a minute after a restart: each boot starts without airtime, and the turns from which it takes the clock
are two minutes apart.

A further search on `crew`, with 8 radios that run for 1 to 200 s and then stay off for 120 s, found no late report in 1,523 stops. `9b6f197` had none in 905 of them either,
so it does not reproduce the [1% of an earlier measurement](bug-shutdown-notice-not-repeated.md).

**Why these two have no fix.** If all frames of the 30 s are lost, every other node has received exactly what it would have after a crash, or
from a radio that runs behind a hill. A report before the timeout would be false in that last case. After a restart there are two obstacles. The
node cannot know that its disk is its latest, so any airtime that it takes from the disk can be spent again after each restore, above the legal limit.
And its stored clock is behind the mesh's until it hears a frame with the clock, so its notice is refused like a replay.

**Tests.** Three in tests/protocol/test_uplink.py; `test_shutdown_is_reported_although_all_frames_of_30_s_are_lost` and
`test_shutdown_just_after_a_restart_is_reported_under_a_low_duty_cycle_limit` are expected failures.

**A notice whose frames are all lost is no longer an open bug.** It is one of the [undecidable cases](../docs/guarantees.md#undecidable-cases), and has a defined behaviour. The stop under a low duty cycle limit stays open.
The test is `test_shutdown_whose_frames_are_all_lost_is_reported_as_a_silence` in tests/protocol/test_uplink.py.
