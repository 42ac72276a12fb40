# Moving TAK users used up the node's urgent limit

- **Found by:** a model tester of the fixes. It was a regression from `bug-tak-alert-dropped.md`.
- **Symptom:** Three users with an active 911 kept moving. After two minutes a fourth user's first 911 went as an ordinary message and raised no
  alarm, yet she read "Another radio holds your emergency".
- **Cause:** Each user's position update was urgent, once a minute. The limit is one a minute for the whole node.
- **Fix:** An update is an ordinary message, unless its alert has yet to go out as urgent. The confirmation of an ordinary one says so.
- **Cost:** An update raises no second alarm, and does not overtake other users' requests.
- **Test:** `test_position_updates_leave_the_urgent_limit_to_new_alerts`, `test_confirmation_says_that_an_alert_over_the_limit_raised_no_alarm`.
