# An urgent message to another channel raises no alarm (open)

- **Found by:** a tester (a model), in a browser.
- **Symptom:** The docs promise an alarm for each urgent message. One to a channel that the page's radio is not on raises none.
- **Cause:** The node's inbox has only what is addressed to it, and its API has nothing else of that message. A radio requests only the topics of its own channels, so it need not even hold the message. The gateway cannot mend that.
- **Tried:** Every inbox took each urgent channel message that its node held. On `crew`, with three calls on each of five seeds, a coordinator in contact got 15 of 15.
  One that was cut off for those 4 minutes got 8 of 15 within 10 minutes of its return, and no gap notice for the others.
- **Not kept:** That alarm would fail silently, and every radio's inbox would have other crews' texts. A reliable one needs a topic for urgent messages, and a second
  link in each message so that a non-member notices a gap. Both change the transport. The manual now names the limit: join the channel, or call on `#all` or with `sos`.
- **Test:** `test_urgent_message_to_another_channel_raises_an_alarm`, an expected failure.
