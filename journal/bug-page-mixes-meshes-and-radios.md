# The page mixed the data of two meshes or two radios

- **Found by:** independent tester (a model), gateways, and independent tester (a model), in a
  browser.
- **Symptom:** A gateway that outlived its data directory showed new radios under old names. An open
  page whose port was reused listed two radios' messages, and sent as the other radio.
- **Cause:** Neither the gateway nor the browser checked whom it had reached.
- **Fix:** `NodeLocator.connect` compares the mesh ID, for both gateways. The browser names its node
  in each request, and another gateway answers 409. Both cases show "Not live" with the reason.
- **Options:** An automatic reload was rejected: the coordinator might not notice that she now sends
  as another radio.
- **Test:** `test_another_mesh_in_the_data_directory_is_refused` in
  `tests/gateways/test_web_server.py`.
  `test_open_page_neither_shows_nor_uses_another_radio_on_its_port` in
  `tests/gateways/test_web_messages.py`.
