# The "delayed" label could understate a delay

- **Found by:** the gateways' developer (a model), by reading.
- **Symptom:** A delay of 85 s read "delayed 1 min", although the figure is an upper bound.
  `cellmesh inbox` and `nodes` printed a delay or an age of 149 s as "2 min".
- **Cause:** It was rounded to the nearest minute.
- **Fix:** It is rounded up.
- **Test:** `test_stated_delay_is_an_upper_bound` in `tests/gateways/test_meshtastic_session.py`.
  `test_printed_delay_is_an_upper_bound` in `tests/live/test_client_text.py`.
