# An order that waited for hours in a gateway looked fresh

- **Found by:** a model tester, by reading.
- **Cause:** A reader's `delay_s` starts when the node stores the message.
- **Fix:** The gateway pings its server every 15 s, and a request was made after the last answered ping. From 60 s on, the text starts with
  `[delayed up to N min]`. That bound also covers a broker's queue and a pause of the gateway. If the label does not fit, a notice precedes the whole text.
  The Meshtastic gateway counts from when the client's socket was last empty.
- **Rejected:** A field in the message, which every frame's codec would need. A notice for each message doubles a backlog that a full ring has caused.
- **Cost:** After a gateway's outage, a request from just before its return is labelled with the whole outage.
- **Test:** `test_time_in_the_queue_is_labelled_and_cuts_no_text`, `test_packet_that_waited_in_the_socket_is_labelled`,
  `test_retry_with_another_label_finds_the_first_attempt`.
