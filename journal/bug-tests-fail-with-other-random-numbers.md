# Fault tests that fail with other random numbers

**Open.** Found by a model that reran the default fault tests with other random streams in the nodes. Geometry, load and limits stay the same, so each
failure is a lead on a bug. In 0.5.0, 11 tests failed in at least one of six streams. Three streams were run on this round's protocol, each with two to
four failures:

| Test | Streams | What happens |
|---|---|---|
| `test_longest_polygon_overtakes_a_storm`, with the note | 1, 3 | Traced in 1: the radio's neighbours have the place after 20 s, but no repeater has it before 140 s. All radios have it at 200 s. This is the [slow uplink of a long place](places.md#whole-records-under-load). |
| `test_slow_modem_delivers_everything_and_reports_no_live_node_gone` | 1 | Traced: the last message is still unacknowledged after 365 s, when the run ends. This is the [slow modem's window](leaf-relays.md#open). |
| `test_radio_stops_offering_a_retained_message_whose_successor_it_missed` | 1 | Not traced. The superseded message is still sent after the timeout. |
| `test_walk_ins_that_outnumber_the_roster_get_report_slots` | 3 | Not traced. One reader lacks one walk-in's position for 19 minutes. It also fails on this stream in 0.5.0. |
| `test_wiped_readers_of_crew_show_every_node_within_two_minutes` | 3 | Not traced. A wiped reader is still `catching_up`. It also fails on this stream in 0.5.0. |

Three more failures were in checks that this round had just added, and are corrected: two [bounds](bug-expected-failures-hid-regressions.md) that came
from too few seeds, and a planted defect whose shutdown lost a frame.
