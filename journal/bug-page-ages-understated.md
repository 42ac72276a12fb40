# A step of the clock, or a pause, made old values look fresh

- **Found by:** independent tester (a model), clients.
- **Symptom:** After the clock was set back, a gone radio's fix was 0 s old. A gateway that was
  paused during a poll logged a dead radio as heard after its death.
- **Cause:** The log holds wall-clock times, and ages were counted from the moment at which a
  response was handled.
- **Fix:** The log follows a backward step, which it measures against the monotonic clock. It stores
  the offset of the two clocks with Linux's boot id, which covers a step while no gateway runs. After
  a reboot it drops a stored time that is in the future. Both gateways count ages from the request.
- **Options:** A forward step is not followed, because it looks like a suspended machine, and only
  adds to the ages.
- **Test:** `test_ages_continue_when_the_clock_is_set_back`,
  `test_response_that_is_read_late_makes_no_radio_fresher` in `tests/gateways/test_web_server.py`.
  `test_response_that_is_read_late_makes_no_node_fresher` in
  `tests/gateways/test_meshtastic_session.py`.
- **Open:** No clock measures a backward step across a reboot of the machine, so logged values that
  are older than the step look that much fresher.
  `test_clock_step_between_two_gateways_makes_no_fix_fresher[True]` is an expected failure.
