# On a slow link, a call for help waited behind the history

- **Found by:** a model tester for TAK. A model then looked for the same mistake in the MQTT gateway.
- **Symptom:** With 500 chats and 64 kbit/s to the server, an SOS took 52 s to reach a TAK user, and 23 s to reach an MQTT client. With 640 markers stored in taky, it took 35 s.
- **Cause:** Each gateway finished a batch before it looked for changes. The TAK gateway also wrote the whole batch at once, so the link's buffers held all of it.
- **Fix:** Once a batch has taken a second, and then every second, both gateways write the new calls into it. `Feed` selects them: each unconfirmed alert, and each
  urgent message after its sender's earlier ones. The TAK gateway keeps two windows of 25 events unanswered. The three cases now take 2.0, 1.5 and 8 s. The last includes the gateway's start and the mesh's delay.

| Option | Outcome |
|---|---|
| Take a new batch after each window | Rejected. Replays come faster than a slow link drains them, so their order or their end would suffer. |
| Move a call out of its batch | Rejected. The batch's older state of that radio could follow and undo it. An early copy under the same ID changes no bookkeeping. |
| Copy calls at once, on any link | Rejected. A fast link would carry each call twice. |
| Let an urgent message overtake its sender's earlier ones | Rejected. "Evacuate" would precede "Hold your position". |

- **Cost:** On a slow link, TAK gets an expedited call, and what precedes it, twice under the same IDs. A TAK batch needs a round trip for every 50 events.
  A user whose stored report the gateway has yet to read gets no receipt request, and so the alert once more.
- **Limits:** An urgent message follows all of its sender's messages that the server has never had. At a gateway's first start, 250 of them took 26 s for TAK and 11 s for MQTT.
  For TAK, it also follows those that a running or waiting replay has of that sender.
- **Two mistakes of the first version,** found by a model tester: A new alert overtook the end of its radio's last call, so "has ended" was the last chat during an active call.
  And only 25 of a sender's replayed chats preceded its urgent one, so a joining user got 60 older ones afterwards. Both now go with the call.
- **Test:** `tests/gateways/test_calls_on_slow_links.py`.
- **Still open:** The chats that precede an urgent message are written without pacing, and a later call of any radio waits behind them. This came with the correction of the second mistake.
  A model tester measured 28.5 s for an SOS behind 300 replayed chats at 64 kbit/s, and 2.1 s before that correction. Nothing is lost.
  No fix was tried for lack of time. It needs a second paced queue, which alerts overtake. Undoing the correction would put an urgent message before its sender's older ones.
  The expected failure is `test_call_overtakes_the_replayed_chats_of_another_radios_urgent_message`. It and the test of the sender's order hold all pongs, so a fix must release some in both.
