# A radio forgot that it had acknowledged a message

**Found by** a model that ran the fault tests with other random numbers: `test_radio_hands_over_a_message_that_it_acknowledged_in_a_partition` failed on 5 of 26 streams.

**Symptom.** A radio acknowledged its neighbour's message in a partition, and the sender died. After the heal the radio never offered it, so only a relay's sweep could find it.

**Cause.** There were two, both for a message that the radio had overheard before it began to relay.

| Cause | Fix | Failures of 40 seeds with this fix alone |
|---|---|---|
| The offers of a new relay got their custody entries only if it also took on repair, which a leaf does not | They get them when the relay takes the offers | 3 |
| The entry was a deferred record, and no reception synced it before the echo. A crash then lost it | A new entry is synced before the next frame | 7 |

Without either fix 10 of the 40 seeds fail, and with both none. The first was taken for the only cause, until three of the five streams still failed.

**Cost.** One more sync when a radio with offers begins to relay, or acknowledges a message that it already held. A leaf may repeat such a message once more.

**Test.** `tests/field_faults/test_custody.py`.
