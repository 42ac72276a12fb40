# An urgent message to another channel raises no alarm (open)

- **Found by:** a tester (a model), in a browser.
- **Symptom:** The docs promise an alarm for each urgent message. One to a channel that the page's radio is not on raises none.
- **Cause:** The node's inbox has only what is addressed to it, and its API has nothing else of that message. A radio requests only the topics of its own channels, so it need not even hold the message. The gateway cannot mend that.
- **Fix to try:** In the protocol, address an urgent channel message to every radio, or list the held ones in the API. Until then, put the coordinator on every channel, or call with `sos`.
- **Test:** `test_urgent_message_to_another_channel_raises_an_alarm`, an expected failure.
