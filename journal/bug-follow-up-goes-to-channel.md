# A follow-up went to the whole channel, and smaller faults of the page

- **Found by:** a tester (a model), in a browser.
- **Symptom:** After a message to one radio from `#all`, the next went to `#all`.
- **Cause:** To returned to the conversation's default. Keeping the radio would send the next order to it alone, which was [an earlier bug](bug-page-misdirects-answer.md).
- **Fix:** To is empty after a message to anyone but the default, so the user chooses.
- **Test:** `test_message_after_a_readdressed_one_waits_for_its_recipient`.

| Also | Cause | Fix |
|---|---|---|
| A joined channel needed a reload | The page assumed that channels never change | It compares them |
| Choosing a radio ended a replay | The list called the handler of alarms | It keeps the replay |
| In landscape the map was 15 px high | The cards were below it | They are beside it |
| A self-crossing perimeter was an invalid polygon | No check | It is a closed line |
| An area across longitude 180 was centred on the other side of the Earth | A plain mean | Longitudes continue from the first point |
| Earlier roster names were not found | Only the present one was kept | The page keeps those that it has seen |

Their tests are in `tests/gateways/test_web_layout.py` and `test_incident_replay.py`.
