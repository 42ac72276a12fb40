# A restored reader got gap notices for messages that their running senders held

**Found by** an independent tester (a model), operations.

**Symptom.** A reader and its repeater were restored. Four senders in range then each sent a direct message. On 5 of 12
seeds the reader got gap notices for their earlier messages, and a new message took up to 197 s.

**Cause.** No audit covers a message with a receipt, so the relay got those messages only by chance. If a sender did learn
of the lack, it made offers, which need tokens and expire, and made none while it heard the reader's own requests.

**Fix.** A sender whose undelivered message links to a confirmed one compares its messages to that reader, at doubling
intervals, when a relay advertises the reader's topic. It takes custody of those that the relay lacks. Only a relay
withholds messages because of a reader's request.

| The tester's 12 seeds, in process; changes are cumulative | Seeds with a gap notice | Longest delay of a new message |
|---|---|---|
| Before | 5 | 157 s |
| Comparison | 1 | 454 s |
| Custody | 0 | 232 s |
| Only a relay withholds | 0 | 170 s |

**Cost.** A new message waits for the old ones, and took over 120 s on 4 of those seeds, as before.

**Rejected.** Making the reader wait for the sender. It has shown those messages before, and a failed repair would then
withhold a new message for 15 minutes. So a gap notice is still possible here.

**Test.** `test_senders_supply_confirmed_messages_that_reader_and_relay_lost` in tests/soak/test_regressions.py.
