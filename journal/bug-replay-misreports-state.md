# The replay and the exports misreported radios

- **Found by:** testers (models).
- **Symptom:** The replay said "In contact" for an overdue radio and during an outage. A revoked radio was "Gone silent", and roster changes were missing. A host's tracks omitted added radios. An undated position had the earlier fix's time, unmarked. The search of Events covered 200 entries.
- **Cause:** The log held only fixes and gone reports, and took its radios from the manifest.
- **Fix:** It records names, roster changes, revocations, each silence over 60 s, and the periods in which the gateway polled its node. The replay derives a state from those with the live page's own function. An undated position is marked "at most". A search fetches all events.
- **Wrong guess:** The first fix logged each difference of a radio that was not catching up. A second tester wiped the page's node, whose empty roster was then logged as changes. A difference now counts only with a `RosterEntry.version` that the log lacks. So a restore that undoes a change adds no event.
- **Options:** Logging "overdue" itself would take fewer rows, but each page has its own threshold, and an outage would add 640 events.
- **Cost:** For 1,000 radios that are heard every 30, 120 or 300 s: 2, 41 or 18 MB a day, scaled from one generated hour. A log of 0.5.0 has no periods, so its radios replay as Unknown. The first search takes 0.05 s for 500 events and 0.9 s for 50,000.
- **Tests:** `tests/gateways/test_incident_replay.py`, and those of tracks, exports and the search in `test_incident_history.py`.
