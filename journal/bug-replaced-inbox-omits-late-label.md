# After a wipe, the page showed an older message below a later one without a label

- **Found by:** independent tester (a model), clients, in 2 of its random loads with disk faults.
- **Symptom:** A replaced disk received a message that the page had not shown. It stood below its sender's later message from
  the earlier disk, and looked like the newest.
- **Cause:** The node judges order against its present disk, while the page also keeps the messages of earlier ones.
- **Fix:** The gateway compares a new message with those that the present inbox lacks. It is `late` below a higher number of its
  session, and `order unknown` below one of another session that arrived after this one may have been sent.
- **Limit:** A gateway that started after the disk was replaced does not know the rows that an open page still has. A reload removes them.
- **Test:** `tests/gateways/test_web_replaced_inbox.py`.
