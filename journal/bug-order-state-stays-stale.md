# Three states of a sent message that never caught up

- **Found by:** a model tester; the third by an earlier one, in the [old core](bug-receipts-behind-the-ring.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An order stayed unconfirmed although the repeater had the confirmation | Its sender was out of range for 76 s. The recipient then shut down, and only a live recipient's confirmation was requested | It is requested until 15 minutes after the recipient's last evidence | `test_sender_gets_the_confirmation_of_a_recipient_that_has_shut_down` |
| An order's list of missing radios omitted a walk-in | The stored list was computed only at a confirmation or a roster change | An identity prompts it too | `test_walk_in_prompts_a_new_list_of_an_orders_recipients` |
| A delivered message stayed expired after its sender's restart | Only memory had the evicted messages that lacked a receipt | The last 128 headers are stored | `test_receipt_of_an_expired_message_is_reported_once` |

**Cost.** A few more requests, in frames that are sent anyway, for an order whose recipient has shut down.
