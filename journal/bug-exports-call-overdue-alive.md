# Exports called an overdue radio `alive`

- **Found by:** independent tester (a model), in a browser.
- **Symptom:** On `district` the page showed 158 overdue radios and the files 160 alive ones. GPX
  omitted radios without a position in silence, and the threshold was reset by a reload.
- **Cause:** Only the browser computed "overdue".
- **Fix:** The export derives the same states, with the page's threshold, which is now stored. The
  GPX description names the omitted radios.
- **Options:** The browser keeps its own derivation, because ages must go on growing while the
  gateway is down. The test compares the two.
- **Cost:** `state` has the new value `overdue`.
- **Test:** `test_exports_have_the_states_of_the_page` in `tests/gateways/test_web_page.py`.
  `test_gpx_names_the_radios_that_it_omits` in `tests/gateways/test_web_server.py`.
