# The page missed, repeated and misplaced calls for help

- **Found by:** testers (models), in a browser and through the page's API.
- **Symptom:** A call that was raised and cleared while the gateway was away never alarmed. A restamped call was shown as ended and as a second one. The banner kept a position 3 km off, without an age. One's own call read "acknowledged" once the siren was off.
- **Cause:** An alarm was a version of the cell, with the position that the gateway held at that moment. A call overtakes its radio's position.
- **Fix:** An alarm is a call id from `NodeView.calls`. It ends when the node lists it as ended, or omits it together with all earlier ones; a call that the node has merely lost stays. The banner shows the radio's latest position and fix age. The log takes a fix from before the call's arrival, or a closer one, and exports its time. One's own call shows the node's state of that write, or that the node has lost it.
- **Wrong guess:** The first fix left one logged position wrong in a run of the tester's case. A streamed position has no date, and the poll's date counted only if it was later than the previous fix's. Any date from the node now counts.
- **Cost:** A first start alarms for each radio's ended calls, up to 16, as it does for old urgent messages.
- **Tests:** `tests/gateways/test_web_calls.py`, `test_web_faults.py`, and the tests of calls in `test_incident_history.py`.
