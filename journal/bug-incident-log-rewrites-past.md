# The incident log rewrote the past

- **Found by:** testers (models).
- **Symptom:** A radio's return erased the acknowledgement and dismissal of its call. A wiped node's second delivery replaced a MAYDAY's arrival time. A second gateway erased acknowledgements. A restart marked all but the newest 1,000 sent messages as perhaps erased. With the node down, a restarted gateway listed no messages.
- **Cause:** Each write replaced a whole row with what one process had in memory, and that process did not read the logged messages.
- **Fix:** The store writes each time once, and never changes a received message. A call that returns is a new event. The gateway starts from the logged messages, and holds a lock, as the TAK and MQTT ones do. A message that the node has evicted keeps its state, or gets "Outcome unknown". The log is not opened once its directory holds another mesh.
- **Cost:** Format 2, which 0.5.0 refuses. A start with 50,000 events and 10,000 messages takes 1.4 s.
- **Tests:** `tests/gateways/test_incident_history.py`, `test_web_exclusion.py`, `test_web_faults.py`.
