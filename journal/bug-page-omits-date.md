# An open page showed earlier days' messages as today's

- **Found by:** independent tester (a model), clients.
- **Symptom:** After midnight, a message still had only its time of day.
- **Cause:** A row is rendered again only when its data changes, and the current date was not among that
  data.
- **Fix:** It is now, and a change of the date renders the list.
- **Test:** `test_message_gets_its_date_once_the_day_is_over` in `tests/gateways/test_web_messages.py`.
