# A radio that had shut down was shown as catching up

- **Found by:** independent tester (a model), clients.
- **Symptom:** A gone radio that was switched on and off again read "Catching up" for 3 minutes, on
  the page and in the exports, while the node said `gone`.
- **Cause:** The fix of [a smaller fault](bug-page-small-faults.md) took any evidence from 30 s after
  the gone report as a return, a second shutdown notice included.
- **Fix:** That guess is removed. Only the node can tell a return from a shutdown.
- **Cost:** While the node calls a returning radio gone, so does the page.
- **Test:** `test_second_shutdown_of_a_gone_radio_leaves_it_gone` in
  `tests/gateways/test_web_server.py`. It replaces a test that expected `catching_up` for this input.
