# After a restore, the page showed a delivered message as pending

- **Found by:** independent tester (a model), clients.
- **Symptom:** The backup had an unfinished message, which was then delivered. After the restore, the page relabelled it
  "Pending: no other radio has it yet" until the next contact.
- **Cause:** The gateway kept its later state only for a message that the node no longer listed.
- **Fix:** It also does so for one that is listed in an earlier state, as "Was delivered" or "Was acknowledged".
- **Limit:** A gateway that started after the restore knows only the node's state.
- **Test:** `test_restore_does_not_take_the_state_of_a_message_back` in `tests/gateways/test_web_messages.py`.
