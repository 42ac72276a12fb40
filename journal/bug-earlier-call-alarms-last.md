# After an outage, a radio's earlier call looked like its newest

- **Found by:** a model tester, in a recorded run under faults.
- **Symptom:** The clients alarmed for a radio's third call, then for its first and second, and nothing said which was the newest.
- **Cause:** The present call is urgent. The log of the ended ones is another record, which a node that was away gets later.
- **Fix:** Calls now have the rule of messages: in their radio's order, or marked late. `map_late_calls` finds the overtaken ones for all four gateways.
  The page, and each batch for a TAK server or a broker, put a late call before the one that overtook it.

| Option | Outcome |
|---|---|
| Hold a call until its predecessors have arrived | Rejected. An active call would wait for ended ones, without a bound if only an absent node has them. |
| Hold it for a bounded time | Measured, not built. After a heal, the log followed a new call by 1 to 11 s in 9 of 20 runs of `crew`, and by 1 and 3 s in 2 of 8 of `district`. Each of those active calls would be that much later, and the order would still fail beyond the bound. |
| Send the log with each call | Rejected. It has up to 16 texts of 40 bytes, which would precede the call on the air. |
| No alarm for an overtaken call | Rejected. Nobody at that gateway may have seen it. |
| Mark it, and sort what can be sorted | Chosen. |

- **What remains:** A connected TAK, MQTT or Meshtastic client still gets the later call first. `test_calls_from_an_outage_alarm_in_their_order` is the expected failure.
- **Test:** `test_call_that_its_successor_has_overtaken_is_marked_in_every_client`, `test_overtaken_calls_are_marked_and_stand_in_their_radios_order`.
