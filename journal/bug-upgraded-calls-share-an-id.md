# After the upgrade from 0.5.0, an active SOS raised no alarm

- **Found by:** a model tester. Under 0.5.0 a radio raised an SOS, cleared it, and raised another out of contact. A second radio was off from
  before the clear. After the upgrade the page sounded for the first call again, as ended. The page, TAK and MQTT then never showed the second.
- **Cause:** 0.5.0 stored only the text of a call, so its `call_id` is the text's CRC and the number 0. The default text is empty.
  The radio that missed the clear logged that ID as ended, and each gateway keeps an ended call so. If the first call was still shown, the second passed for it.
- **Fix:** for such an ID, an active cell with a later version than the gateway has seen is a new call, as it was in 0.5.0. The page also knows the
  ended calls of its log of format 1, and raises no alarm for their versions.
- **Wrong first version:** A call that was first seen ended had no version, so an old copy of it alarmed as a new call, as a model tester showed.
  An ended call now takes the version of the radio's present cell, which Meshtastic's state file keeps too.
- **Cost:** a call of 0.5.0 that gets a higher version alarms again, as it did in 0.5.0. A new Meshtastic connection gets such a call as active whenever
  its node lists it so, also after a restore, under its earlier packet ID. Nothing on the air.
- **Tests:** tests/gateways/test_unnumbered_calls.py.

| Option | Why not |
|---|---|
| The owner numbers its call at the conversion | Every active call alarms again, and it misses the call of an owner that is off |
| An ID from the version | The call log has no stable version, so a call's end would have another ID |
| Omit the ended calls of 0.5.0 | One that nobody had seen would raise no alarm |

**Still open.** TAK, MQTT and Meshtastic can announce a call that 0.5.0 had ended once more, as ended, if a node missed its clear or an old backup is restored.
Their earlier files do not list ended calls, so it looks like an unseen one (`test_call_that_format_1_has_ended_is_not_announced_by_a_bridge`).
Programs that raise alarms once for each `call_id` also miss the second of two such calls.

A tester's script also showed a Meshtastic client a call again when the nodes were killed just after it had disconnected, but not with 2 s between the two. Its read was not stored.
Probably the gateway closes the socket when its node dies, and takes that for a reset. It errs toward an alarm, and has no test.
