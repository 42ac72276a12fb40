# A radio that was added under a removed radio's name got its call

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A restore removed an added radio with an active call, and the operator added that name again, at a new address. The page's export gave the
  new radio the old call, the log had no `joined` row for it, and the old track was named `address-N`. By reading, MQTT had the call under the name too.
- **Cause:** The page and the topics identify a radio by its name, and the gateways keep a radio that their node no longer lists.
- **Fix:** When a listed radio has the name of an unlisted one, the gateways rename that to `NAME (removed, address N)`, with its open alarms and active calls.
- **Rejected:** Keying everything by address. MQTT's topics are names, and two rows with one name would still mislead.
- **Limit:** The removed radio's past events, and its last known places, keep the name that they had.
- **Test:** `test_radio_that_gets_a_removed_radios_name_does_not_get_its_call`.

**Cost.** The removed radio's past events and places keep the name.
