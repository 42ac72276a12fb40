# A step of the clock, or a pause, made old values look fresh

- **Found by:** independent tester (a model), clients.
- **Symptom:** After the clock was set back, a gone radio's fix was 0 s old. A gateway that was
  paused during a poll logged a dead radio as heard after its death.
- **Cause:** The log holds wall-clock times, and ages were counted from the moment at which a
  response was handled.
- **Fix:** The log follows a backward step, which it measures against the monotonic clock. It stores
  the offset of the two clocks with Linux's boot id, which covers a step while no gateway runs.
  Both gateways count ages from the request.
- **Options:** A forward step is not followed, because it looks like a suspended machine, and only
  adds to the ages.
- **Test:** `test_ages_continue_when_the_clock_is_set_back`,
  `test_response_that_is_read_late_makes_no_radio_fresher` in `tests/gateways/test_web_server.py`.
  `test_response_that_is_read_late_makes_no_node_fresher` in
  `tests/gateways/test_meshtastic_session.py`.
- **After a reboot:** No clock measures the step, because a shorter outage gives the same readings. The
  log moves back by as much as its last write is ahead of the clock. The page shows the ages as "at
  least", in the colour for unknown, until the node gives its own, which then replace them even if older.
  Tests: `test_clock_step_between_two_gateways_makes_no_fix_fresher`,
  `test_ages_from_the_node_replace_those_from_before_a_reboot` and `tests/gateways/test_web_ages.py`.
