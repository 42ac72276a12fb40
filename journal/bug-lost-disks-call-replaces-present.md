# The call of a lost disk replaced a radio's present call on the broker

- **Found by:** a model tester of [the late mark](bug-earlier-call-alarms-last.md), on a live mesh with mosquitto, twice.
- **Symptom:** A radio called, lost its disk and called again. The first call's only holder returned last. `nodes/NAME/emergency` then went from the second call
  to the first, and stayed there, although the node's cell had the second. No gateway marked the first as late, and the page took it for the newest.
- **Cause:** The topic had the active call that had arrived last, and only ended calls could be late. After a lost disk, two calls are active.
- **Fix:** Every overtaken call is late, except the radio's last active one. The topic has the call of the readable cell, or else the newest in the radio's order.
- **Rejected:** Marking the last active call too. A lost disk's clear with a leading clock is listed after the newest call, which would then read as an old one.
- **Cost:** None measured. The earlier call still appears on the topic for a moment, with `next_call_id`.
- **Test:** `test_active_call_of_a_lost_disk_is_late_and_does_not_replace_the_present_one` and `test_emergency_topic_has_the_call_of_the_readable_cell`,
  in `tests/gateways/test_repeated_calls.py`.
